"""Jobs load, change and save names at random, and a small model judges each outcome.

The model knows only which saved names each job has had, itself or through its ancestors. Each name
means the number of the save that it went to, so a load shows where it took each from.
"""

import contextlib
import os
import random
import shutil
from collections import defaultdict
from typing import NamedTuple

import pytest

import moorings

NAMES = [f"{model}/{part}{day}" for model in "ao" for part in ("", "x/") for day in range(2)]
PREFIXES = ["", "", "", "a/", "o/", "o/x/"]
SEEDS = range(int(os.environ.get("MOORINGS_TEST_SEEDS", "6")))


class Save(NamedTuple):
    job: object
    prefix: str
    own: set
    had: set


class Job:
    def __init__(self):
        self.cluster = moorings.LocalCluster(1, copies=1, memory="16MiB")
        self.worker = moorings.connect(self.cluster.nodes[0].address)
        self.had = set()
        # For each directory, how many saves had been made when it last looked, or loaded it all.
        self.looked, self.loaded = {}, {}

    def close(self):
        self.worker.close()
        self.cluster.close()


class World:
    def __init__(self, seed, top):
        self.random, self.top = random.Random(seed), top
        self.reader, *self.jobs = (Job() for _ in range(4))
        self.saves, self.at, self.damaged = [], {}, set()
        self.state = defaultdict(set)

    def close(self):
        for job in self.reader, *self.jobs:
            job.close()

    def read(self, path, job=None):
        worker = (job or self.reader).worker
        try:
            return {(name, worker.lookup(name)) for name in worker.load(path)}
        except moorings.NotFound:
            return set()

    def saves_in(self, folder):
        return {self.at[path]: self.saves[self.at[path]] for path in sorted(folder.glob("save-*"))}

    def step(self):
        job = self.random.choice(self.jobs)
        folder = self.top / self.random.choice(["scratch", "scratch", "archive"])
        steps = [self.save] * 8 + [self.load] * 4 + [self.restart] * 2
        step = self.random.choice(
            [*steps, self.load_a_copy, self.go_back, self.remove, self.damage]
        )
        print(step.__name__, self.jobs.index(job), folder.name)
        step(job, folder)

    def restart(self, job, _):
        job.close()
        self.jobs[self.jobs.index(job)] = Job()

    def inherit(self, job, names, among):
        """From the saves that gave names, and from those whose descendants did."""
        had = set(names)
        for save in reversed(among):
            if save.own & names or save.own <= had:
                had |= save.had
        job.had |= had

    def load(self, job, folder):
        assert self.read(folder, job) == self.state[folder]
        self.inherit(job, self.state[folder], self.saves_in(folder).values())
        job.looked[folder] = job.loaded[folder] = len(self.saves)

    def load_a_copy(self, job, folder):
        if self.state[folder]:
            copy = shutil.copytree(folder, self.top / "copy")
            assert self.read(copy, job) == self.state[folder]
            self.inherit(job, self.state[folder], self.saves_in(folder).values())
            shutil.rmtree(copy)

    def go_back(self, job, folder):
        if paths := sorted(set(folder.glob("*-0*")) & set(self.at) - self.damaged):
            save = self.saves[self.at[path := self.random.choice(paths)]]
            print("  to", self.at[path])
            assert self.read(path, job) == save.own
            self.inherit(job, save.own, [save])
            job.looked[folder] = len(self.saves)

    def remove(self, _, folder):
        paths = sorted(folder.glob("save-*"))
        if len(paths) > 1 and not self.damaged.intersection(paths):
            shutil.rmtree(path := self.random.choice(paths))
            print("  of", self.at[path])
            self.state[folder] = self.read(folder)
            assert self.state[folder] >= self.saves[max(self.saves_in(folder))].own

    def damage(self, _, folder):
        if paths := sorted(set(folder.glob("save-*")) - self.damaged):
            file = (path := self.random.choice(paths)) / "manifest.json"
            sound = file.read_bytes()
            file.write_bytes(sound[:100])
            if self.saves[self.at[path]].own & self.state[folder]:
                with pytest.raises(moorings.Refused, match="damaged"):
                    self.read(folder)
                file.write_bytes(sound)
            else:
                self.damaged.add(path)
                assert self.read(folder) == self.state[folder]

    def change(self, worker, prefix):
        for name in worker.published():
            if self.random.random() < 0.4:
                worker.unpublish(name)
        new = self.random.choice([name for name in NAMES if name.startswith(prefix)])
        for name in new, *worker.published(prefix):
            worker.publish(name, len(self.saves))
        return {(name, len(self.saves)) for name in worker.published(prefix)}

    def save(self, job, folder):
        number, prefix = len(self.saves), self.random.choice(PREFIXES)
        own = self.change(job.worker, prefix)
        had = {it for it in job.had if it[0].startswith(prefix)}
        self.saves.append(Save(job, prefix, own, had))
        job.had |= own
        earlier, before = self.saves_in(folder), self.state[folder]
        looked = job.looked.setdefault(folder, number)
        print(f"  {prefix!r}", sorted(own), "over", sorted(before))
        try:
            job.worker.save(folder, prefix)
        except moorings.Refused:
            print("  set aside")
            self.at[path := max(folder.glob("aside-*"))] = number
            assert self.read(path) == own and self.read(folder) == before
            assert any(
                at >= job.loaded.get(folder, 0)
                and save.job is not job
                and (save.prefix.startswith(prefix) or prefix.startswith(save.prefix))
                for at, save in earlier.items()
            ), "nobody had overtaken it"
            return
        self.at[max(folder.glob("save-*"))] = number
        after = self.state[folder] = self.read(folder)
        assert own <= after <= own | before, "a name is missing, or has come back"
        assert not after & had, "a name that it had done without is still loaded"
        assert all(name.startswith(prefix) for name, _ in before - after)
        assert all(at < looked for _, at in before - after - had), "it took the run back"
        for at in earlier.keys() - self.saves_in(folder).keys():
            assert earlier[at].own <= had, "it removed what it never had"
        for old in self.saves_in(folder).values():
            if old.job is job and old.prefix.startswith(prefix):
                assert not old.own <= before, "its own last save has stayed"


@pytest.mark.parametrize("seed", SEEDS)
def test_no_history_of_jobs_loses_a_save_or_brings_a_name_back(seed, tmp_path):
    with contextlib.closing(World(seed, tmp_path)) as world:
        for _ in range(60):
            world.step()
