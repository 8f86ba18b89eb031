"""Jobs load, change and save names at random, and a small model judges each outcome.

The model knows only which saved names each job has had, itself or through its ancestors. Each name
means the number of the save that it went to, so a load shows where it took each from.

A load of a directory may be refused, since a save there is in doubt. It then counts as giving
what it would with no doubts.
"""

import contextlib
import os
import random
import re
import shutil
from collections import defaultdict
from typing import NamedTuple

import pytest

import moorings
from support.sample_save import edit_manifest, turn_into_version_1

NAMES = [f"{model}/{part}{day}" for model in "ao" for part in ("", "x/") for day in range(2)]
PREFIXES = ["", "", "", "a/", "o/", "o/x/"]
IN_DOUBT = r"(save-\d+) \(with"
SEEDS = range(int(os.environ.get("MOORINGS_TEST_SEEDS", "6")))


class Save(NamedTuple):
    job: object
    prefix: str
    own: set
    had: set
    loaded: frozenset = frozenset()


class Job:
    def __init__(self):
        self.cluster = moorings.LocalCluster(1, copies=1, memory="16MiB")
        self.worker = moorings.connect(self.cluster.nodes[0].address)
        self.had = set()
        self.used = set()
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
        # Names that nobody has knowingly done without, and the saves that jobs have loaded.
        self.doubtful, self.used = set(), set()
        self.made_in, self.old = {}, set()

    def close(self):
        for job in self.reader, *self.jobs:
            job.close()

    def read(self, path, job=None):
        worker = (job or self.reader).worker
        try:
            names = {(name, worker.lookup(name)) for name in worker.load(path)}
        except moorings.NotFound:
            return set()
        if job:
            job.used |= {at for _, at in names}
            self.used |= job.used
        present = self.saves_in(path).keys() if path.parent == self.top else ()
        for name, at in self.doubtful:
            assert at not in present or at in self.used or name in dict(names), "it left one out"
        return names

    def doubts_in(self, folder):
        """The saves for which a load is refused. Each path that it lists must load."""
        try:
            self.read(folder)
        except moorings.Refused as refusal:
            if "are outdated" not in str(refusal):
                raise
            for name in re.findall(r"save-\d+", str(refusal)):
                if folder / name not in self.damaged:
                    assert self.read(folder / name) == self.saves[self.at[folder / name]].own
            doubts = [folder / it for it in re.findall(IN_DOUBT, str(refusal))]
            for at in map(self.at.get, doubts):
                assert at in self.old or self.was_only_heard_of(at, folder), "no ground for doubt"
            return doubts
        return []

    def was_only_heard_of(self, at, folder):
        """Its maker saved again, but not here, and then a job that had not loaded it saved here."""
        maker, later = self.saves[at].job, list(enumerate(self.saves))[at + 1 :]
        elsewhere = [n for n, it in later if it.job is maker and self.made_in.get(n) != folder]
        return elsewhere and any(
            n > elsewhere[0]
            and self.made_in.get(n) == folder
            and it.job is not maker
            and at not in it.loaded
            for n, it in later
        )

    def read_without_doubts(self, folder):
        if not self.doubts_in(folder):
            return self.read(folder)
        copy = shutil.copytree(folder, self.top / "copies" / "certain")
        for file in copy.glob("save-*/*.json"):
            if folder / file.parent.name not in self.damaged or file.name == "outline.json":
                edit_manifest(file, rb'"doubted":\[\[.*?\]\]', b'"doubted":[]')
        # Any that is still in doubt is hidden as a whole, by a later one of version 1.
        try:
            return self.read(copy)
        except moorings.Refused as refusal:
            for name in re.findall(IN_DOUBT, str(refusal)):
                assert self.at[folder / name] in self.old
                shutil.rmtree(copy / name)
            return self.read(copy)
        finally:
            shutil.rmtree(copy)

    def settle_doubts(self, job, folder):
        while doubts := self.doubts_in(folder):
            print("  in doubt:", [self.at[it] for it in doubts])
            before = {name: job.worker.lookup(name) for name in job.worker.published()}
            with pytest.raises(moorings.Refused):
                job.worker.load(folder)
            assert before == {name: job.worker.lookup(name) for name in job.worker.published()}
            for path in doubts:
                shutil.rmtree(path)
            self.damaged -= set(doubts)
            self.note_removal(folder)

    def note_removal(self, folder):
        # Only the save that has gone may have known of a doubt.
        self.doubtful -= {it for save in self.saves_in(folder).values() for it in save.own}
        self.state[folder] = self.read_without_doubts(folder)

    def begin_with_version_1(self, folder):
        """That release's save took the place of earlier ones only under its prefix."""
        folder.mkdir()
        for count in range(1, self.random.randint(2, 4)):
            number, prefix = len(self.saves), self.random.choice(PREFIXES)
            with contextlib.closing(Job()) as job:
                for _ in range(2):
                    own = self.change(job.worker, prefix)
                job.worker.save(self.top / "new", prefix)
            earlier = self.saves_in(folder).values()
            path = (self.top / "new" / "save-000001").rename(folder / f"save-{count:06}")
            turn_into_version_1(path)
            print("version 1:", folder.name, repr(prefix), sorted(own))
            had = {
                it
                for save in earlier
                if dict(save.own).keys() <= dict(own).keys()
                for it in save.own | save.had
            }
            self.saves.append(Save(job, prefix, own, had))
            self.at[path], self.made_in[number] = number, folder
            self.old.add(number)
            self.doubtful -= {it for save in earlier for it in save.own if it[0].startswith(prefix)}
            self.doubtful |= own
        self.state[folder] = self.read_without_doubts(folder)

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
        self.settle_doubts(job, folder)
        assert self.read(folder, job) == self.state[folder]
        self.inherit(job, self.state[folder], self.saves_in(folder).values())
        job.looked[folder] = job.loaded[folder] = len(self.saves)

    def load_a_copy(self, job, folder):
        if self.state[folder]:
            self.settle_doubts(job, folder)
            copy = shutil.copytree(folder, self.top / "copies" / "copy")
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
            self.note_removal(folder)
            assert self.state[folder] >= self.saves[max(self.saves_in(folder))].own

    def damage(self, _, folder):
        paths = sorted(set(folder.glob("save-*")) - self.damaged)
        # Version 1 has no outline, and so no save may depend on what it says.
        if paths and not self.old & self.saves_in(folder).keys():
            file = (path := self.random.choice(paths)) / "manifest.json"
            sound = file.read_bytes()
            file.write_bytes(sound[:100])
            if self.saves[self.at[path]].own & self.state[folder]:
                with pytest.raises(moorings.Refused, match="damaged"):
                    self.read(folder)
                file.write_bytes(sound)
            else:
                self.damaged.add(path)
                assert self.read_without_doubts(folder) == self.state[folder]

    def change(self, worker, prefix):
        for name in worker.published():
            if self.random.random() < 0.4:
                worker.unpublish(name)
        new = self.random.choice([name for name in NAMES if name.startswith(prefix)])
        for name in new, *worker.published(prefix):
            worker.publish(name, len(self.saves))
        return {(name, len(self.saves)) for name in worker.published(prefix)}

    def note_doubts(self, job, folder, prefix, own, inherited):
        """A job has only heard of a save if nobody has loaded any that its maker put there."""
        known = {self.saves[at].job for at in self.used if self.made_in.get(at, folder) == folder}
        for name, at in inherited:
            if self.saves[at].job not in (job, *known) and name not in dict(own):
                self.doubtful.add((name, at))
        # It has a newer state of these, or they are the names of version 1 that it knew of.
        self.doubtful -= {
            (name, at)
            for name, at in self.doubtful
            if self.made_in[at] == folder
            and name.startswith(prefix)
            and (
                self.saves[at].job in (job, *known)
                or at in self.old
                and name.startswith(os.path.commonprefix([it for it, _ in own]))
            )
        }

    def save(self, job, folder):
        number, prefix = len(self.saves), self.random.choice(PREFIXES)
        own = self.change(job.worker, prefix)
        had = {it for it in job.had if it[0].startswith(prefix)}
        self.saves.append(Save(job, prefix, own, had, frozenset(job.used)))
        job.had |= own
        earlier, before = self.saves_in(folder), self.state[folder]
        looked = job.looked.setdefault(folder, number)
        print(f"  {prefix!r}", sorted(own), "over", sorted(before))
        try:
            job.worker.save(folder, prefix)
        except moorings.Refused:
            print("  set aside")
            self.at[path := max(folder.glob("aside-*"))] = number
            assert self.read(path) == own and self.read_without_doubts(folder) == before
            assert any(
                at >= job.loaded.get(folder, 0)
                and save.job is not job
                and (save.prefix.startswith(prefix) or prefix.startswith(save.prefix))
                for at, save in earlier.items()
            ), "nobody had overtaken it"
            return
        self.at[max(folder.glob("save-*"))] = number
        self.made_in[number] = folder
        self.note_doubts(job, folder, prefix, own, had & before)
        after = self.state[folder] = self.read_without_doubts(folder)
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
@pytest.mark.parametrize("old_folders", [(), ("scratch", "archive")], ids=["new", "upgraded"])
def test_no_history_of_jobs_loses_a_save_or_brings_a_name_back(seed, old_folders, tmp_path):
    with contextlib.closing(World(seed, tmp_path)) as world:
        for name in old_folders:
            world.begin_with_version_1(tmp_path / name)
        for _ in range(60):
            world.step()
