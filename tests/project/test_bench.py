"""Each workload of `moorings bench` runs, at a small size, and accounts for all that it did."""

import json
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from moorings_bench import ensemble, frees, handoffs, payload, plan, timing
from support import free_port, script

pytestmark = pytest.mark.slow

SHORT = "--duration 2 --warm-up 0.5 --idle-floor 0.5 --exchanges 5 --floor-rate 5 --json"
COUNTS = "counts --workers 20 --values 200 --handles 400 --puts 50 --rate 400"
ENSEMBLE = "ensemble --workers 12 --values 100 --handles 300 --puts 50 --rate 600"


def launch(words, module="moorings.bench", **how):
    command = [sys.executable, "-m", module, *f"{SHORT} {words}".split()]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **how)


def result_of(process):
    output = process.communicate()[0]
    assert process.returncode == 0, output
    result = json.loads(output)
    for key in ("exchange_ms", "handoff_ms", "loaded_floor_ms", "idle_floor_ms"):
        for label, row in result.get(key, {}).items():
            assert row["count"] > 0 and row["unfinished"] == 0, (key, label)
    return result


@pytest.mark.parametrize("workers", ["", "--native --workers 12"])
def test_counts_keeps_its_handles_and_values_turning_over(workers):
    result = result_of(launch(f"{COUNTS} --nodes 4 {workers}"))
    assert [row["count"] for row in result["exchange_ms"].values()] == [10, 10]
    assert result["puts_per_s"] == pytest.approx(50, abs=1)
    assert min(result["handles_held"]) > 0 and result["remote_fetches_per_s"] > 0
    assert 0 < result["fullest_store"] < 1
    assert sum(result["machine_time"]["shares"].values()) == pytest.approx(1)


def test_the_phases_of_an_exchange_add_up_to_its_wait():
    result = result_of(launch(f"{COUNTS} --nodes 4"))
    phases = result["phases"]["each direct exchange"]["ms"]
    longest = result["exchange_ms"]["1 MB direct"]["max"]
    assert phases["all"]["last"] == pytest.approx(longest, abs=0.001)
    assert all(row["p50"] > 0 for row in phases.values())


def test_bound_times_every_exchange_and_step_in_each_way():
    result = result_of(launch("bound --workers 4 --duration 0.3 --warm-up 0.05"))
    # Each of two turns has a full step, one in which a quarter exchange, and another full one.
    assert [row["count"] for row in result["exchange_ms"].values()] == [4 * 4 + 2] * 3
    assert [row["count"] for row in result["lost_ms"].values()] == [6] * 4


def test_counts_times_handoffs_of_every_kind_from_send_to_recv():
    result = result_of(launch(f"{COUNTS} --nodes 4 --timed-share 1"))
    timed = result["handoff_ms"]["send to recv"]
    # Of the 400 a second, 100 hand out new values and the rest pass old ones on.
    assert timed["count"] == pytest.approx(2 * (400 + 5 * 1 + 5 * 4), rel=0.15)
    assert timed["p50"] > 0


def test_ensemble_holds_its_rates_and_times_its_handoffs_beside_the_floor():
    result = result_of(launch(f"{ENSEMBLE} --nodes 4 --exchanges 10 --timed-share 1"))
    assert list(result["exchange_ms"]) == list(result["loaded_floor_ms"])
    # Its starts are Poisson, so these bounds are about five standard deviations wide.
    assert result["handoff_ms"]["send to recv"]["count"] == pytest.approx(2 * 650, rel=0.25)
    assert result["puts_per_s"] == pytest.approx(50, rel=0.5)
    assert min(result["handles_held"]) > 0 and result["remote_fetches_per_s"] > 0


@pytest.mark.parametrize("how", ["", "--aimed"])
def test_burst_times_five_values_of_each_rank_and_step_beside_both_floors(how):
    result = result_of(launch(f"burst --workers 12 --period 0.5 --size 256KB {how}"))
    timed, *by_growth = (row["count"] for row in result["exchange_ms"].values())
    assert (timed, sum(by_growth)) == (4 * 12 * 5, 5 * 12 * 5)
    assert [row["count"] for row in result["idle_floor_ms"].values()] == [12 * 5, 12 * 5]


def test_burst_goes_on_through_the_loss_of_a_host_and_times_only_the_others():
    result = result_of(launch("burst --workers 8 --size 64KB --fault kill --set expel_after=10"))
    assert (result["hosts_lost"], result["hosts_expelled"], result["errors"]) == (1, 1, {})
    # Of the 40 values of a step, the lost host puts 10 and is sent 10.
    assert result["exchange_ms"]["timed steps"]["count"] == 2 * 20


def test_output_has_every_step_confirmed_and_read():
    phases = result_of(launch("output --nodes 3 --workers 6 --period 0.5 --size 64KB"))["phases"]
    assert list(phases["confirmed"]) == list(phases["read and checked"]) == "-1 0 1 2 3".split()


def test_every_rank_of_a_burst_gets_five_values_from_other_hosts():
    step = plan.burst(np.random.default_rng(1), 1.0, payload.MB, (0, 1), workers=512, hosts=4)
    consumers = [exchange.paths[0][0] for exchange in step]
    assert sorted(consumers) == sorted(5 * list(range(512)))
    assert all((it.producer - to) % 4 for it, to in zip(step, consumers, strict=True))


def test_full_holds_long_values_and_gives_the_cpu_for_a_gib():
    result = result_of(launch("full --nodes 3 --memory 512MB --largest 64MB --sample-every 0.5"))
    small, long, huge = (row["count"] for row in result["exchange_ms"].values())
    assert (small, huge) == (10, 1) and long > 100
    assert result["cpu_s_per_gib"] > 0 and result["mean_fill"] > 0


def test_puts_counts_the_puts_of_the_timed_part():
    result = result_of(launch("puts --nodes 3 --workers 2"))
    assert result["load_put_ms"]["1 KB"]["count"] == 2 * result["puts_per_s"] > 0


def test_queue_does_each_item_once_and_leaves_nothing():
    result = result_of(launch("queue --nodes 3 --workers 4"))
    assert result["read_fetch_and_done_ms"]["count"] == 2 * result["items_per_s"] > 0


def test_stream_reads_every_step_and_leaves_nothing():
    result = result_of(launch("stream --nodes 3 --workers 2 --size 1MB --period 0.2"))
    assert [case["write_ms"]["count"] for case in result["cases"].values()] == [10, 10]


def test_handoffs_passes_chains_through_one_node_and_leaves_nothing():
    result = result_of(launch("handoffs --nodes 3 --workers 2"))
    assert result["workers"] == 4 and result["handoffs_per_s"] > 0
    assert result["gate"]["values_left"] == 0


def test_bytes_times_each_size():
    result = result_of(launch("bytes --nodes 3 --largest 16MB --bytes-per-s 48MB --memory 256MB"))
    counts = {label: row["count"] for label, row in result["exchange_ms"].items()}
    assert counts == {"1 MB direct": 32, "4 MB direct": 8, "16 MB direct": 2}


def test_bytes_keeps_three_times_the_memory_alive_by_spilling(tmp_path):
    words = "bytes --nodes 3 --largest 4MB --bytes-per-s 48MB --memory 16MB --keep 3 --warm-up 3"
    result = result_of(launch(f"{words} --set spill_directory={tmp_path}"))
    assert min(result["kept_bytes"]["spilled_bytes"]) > 3 * 48 << 20
    assert list(result["reread_ms"]) == ["1 MB", "4 MB"]


def test_native_bytes_times_each_size_and_follows_values_until_they_are_freed():
    words = "bytes --nodes 3 --largest 4MB --bytes-per-s 32MB --memory 256MB --watch-rate 10"
    result = result_of(launch(f"{words} --native"))
    counts = {label: row["count"] for label, row in result["exchange_ms"].items()}
    assert counts == {"1 MB direct": 32, "4 MB direct": 8}
    assert result["drop_to_free_ms"]["up to 64 MB"]["count"] > 0


@pytest.mark.parametrize("workers", ["", "--native"])
def test_steps_reports_the_slowest_of_each_step(workers):
    result = result_of(launch(f"steps --nodes 3 --workers 9 --period 0.5 {workers}"))
    assert len(result["slowest_of_each_step_ms"]) == 4
    assert result["exchange_ms"]["1 MB neighbour"]["count"] == 4 * 9 * 2


@pytest.mark.parametrize("workers", ["", "--native"])
def test_relay(workers):
    result = result_of(launch(f"relay --nodes 3 --workers 9 --chains 1 {workers}"))
    assert result["handoffs_per_s"] > 0


def test_sizes():
    result = result_of(launch("sizes --nodes 3 --largest 8MB --shared-size 2MB --rounds 2"))
    assert [min(found.values()) > 0 for found in result["rounds"]] == [True, True]


@pytest.mark.parametrize("cluster_size", ["--nodes 5", "--native --nodes 4 --workers 12"])
def test_exchanges_between_surviving_hosts_finish_after_a_kill(cluster_size):
    result = result_of(launch(f"{COUNTS} {cluster_size} --fault kill --set expel_after=5"))
    assert result["worst_surviving_wait_ms"] > 0


def test_a_copy_of_the_benchmark_runs_on_existing_nodes_as_several_ranks(cluster, tmp_path):
    shutil.copytree(Path(plan.__file__).parent, tmp_path / "copied")
    team = f"--of 3 --coordinator 127.0.0.1:{free_port()}"
    first, *others = (
        launch(f"{COUNTS} {team} --rank {rank} --node {node.address}", "copied", cwd=tmp_path)
        for rank, node in enumerate(cluster.nodes)
    )
    assert len(result_of(first)["machines"]) == 3
    assert [(other.communicate()[0], other.returncode) for other in others] == [("", 0)] * 2


def test_ensemble_runs_from_outside_the_package_as_several_ranks(cluster):
    script = Path(__file__).parents[2] / "bench" / "any_build.py"
    words = f"{SHORT} {ENSEMBLE} --of 3 --coordinator 127.0.0.1:{free_port()}".split()
    first, *others = (
        subprocess.Popen(
            [sys.executable, script, *words, "--rank", str(rank), "--node", node.address],
            stdout=subprocess.PIPE,
            text=True,
        )
        for rank, node in enumerate(cluster.nodes)
    )
    result = result_of(first)
    assert len(result["machines"]) == 3 and "handoff_ms" in result
    assert [(other.communicate()[0], other.returncode) for other in others] == [("", 0)] * 2


def test_one_wrong_byte_is_noticed():
    data = payload.Payload(seed=1, largest=payload.MB)
    value = data.array(64, payload.MB).copy()
    data.check(value, 64, payload.MB)
    value[-1] ^= 1
    for wrong in (value, value[:-1]):
        with pytest.raises(payload.WrongBytes):
            data.check(wrong, 64, payload.MB)


def test_one_wrong_bit_in_a_field_of_the_ensemble_is_noticed():
    experiment = ensemble.Experiment(
        workers=9, nodes=3, seed=1, handoff_rate=9, put_rate=1, keep_seconds=1, news_seconds=1
    )
    times = SimpleNamespace(warm_up_s=1, duration_s=1, load_ends_s=2)
    author, reader = (ensemble.Member(rank, None, [], times, experiment) for rank in (0, 1))
    recipe = author.new_recipe(payload.MB)
    field = author.compute(recipe)
    reader.verify(field, recipe)
    field.view(np.uint64)[-1] ^= 1
    for wrong in (field, field[:-1]):
        with pytest.raises(payload.WrongBytes):
            reader.verify(wrong, recipe)


def test_an_exchange_that_never_ends_counts_as_infinite():
    exchanges = plan.one_megabyte(np.random.default_rng(1), 25, (0, 1), workers=9, hosts=3)
    ends = [(number, e.paths[0][-1], e.start + 0.001) for number, e in enumerate(exchanges)]
    waits = plan.waits(exchanges, ends[1:], [{"shift": 0, "slope": 0}] * 3)
    summary = timing.summarise(wait.seconds for wait in waits)
    assert (summary["p50"], summary["p99"], summary["unfinished"]) == (1, float("inf"), 1)


def test_a_timed_handoff_that_never_arrives_counts_as_infinite_unless_its_host_was_struck():
    logs = [handoffs.HandoffLog(worker, duration_s=10) for worker in range(3)]
    assert logs[0].stamp(1, now_s=-1) is None
    logs[1].note_arrival(logs[0].stamp(1, now_s=2), now_s=2.5)
    logs[0].stamp(2, now_s=3)
    players = list(enumerate(log.findings() for log in logs))
    drifts = [{"shift": shift, "slope": 0} for shift in (0, -0.25, 0)]
    assert handoffs.waits(players, drifts, victims=set()) == [0.25, float("inf")]
    assert handoffs.waits(players, drifts, victims={2}) == [0.25]


def test_the_gate_times_a_value_from_its_real_last_drop_when_a_worker_is_late():
    program = f"""
        import sys, time
        from moorings_bench import __main__ as bench, counts, figures

        def let_go_late(self, let_go=counts.CountsPlayer.let_go):
            time.sleep(figures.RECLAIM_LIMIT_S + 2 if self.index == 0 else 0)
            let_go(self)

        def work_but_for_one(self, now_s, work=counts.CountsPlayer.work):
            if self.index or now_s < 0:
                work(self, now_s)

        counts.CountsPlayer.let_go, counts.CountsPlayer.work = let_go_late, work_but_for_one
        sys.argv = "bench {SHORT} {COUNTS} --nodes 4 --watch-rate 40".split()
        bench.main()
    """
    with script(program) as process:
        result = json.loads(process.stdout.read())
    assert result["gate"]["passed"]
    assert sum(row["count"] for row in result["drop_to_free_ms"].values()) >= 10


def test_a_value_with_many_holders_is_asked_about_one_question_at_a_time(a, cluster, monkeypatch):
    asking, overlaps, ask = threading.Lock(), [], frees._is_gone

    def ask_slowly(*arguments):
        overlaps.append(asking.locked())
        with asking:
            time.sleep(0.2)
            return ask(*arguments)

    monkeypatch.setattr(frees, "_is_gone", ask_slowly)
    watcher, origin, answers = frees.Frees(), time.monotonic(), []
    parent = SimpleNamespace(recv=lambda: origin, send=answers.extend)
    following = threading.Thread(target=watcher.follow, args=(cluster.nodes[0].address, parent))
    following.start()
    with a.put(bytes(1000)) as handle:
        value = handle.id
        for _ in range(20):
            watcher.watch(value, 1000, last_drop_s := time.monotonic() - origin)
            time.sleep(0.05)
        watcher.watch(value, 1000, 0)
        time.sleep(1)
    watcher.close()
    following.join()
    ((_, drop_s, _, wait_s),) = answers
    assert overlaps and not any(overlaps)
    assert drop_s == last_drop_s
    assert 1 < wait_s < 15


def test_scale_gives_each_row_about_hosts_at_any_size():
    rows = "--row idle --row failure --row names --row all-to-all"
    words = f"scale --nodes 4 {rows} --duration 0.5 --set expel_after=10"
    idle, failure, names, all_to_all = result_of(launch(words))["rows"].values()
    assert idle["sockets_a_node"] >= 3 and names["lookup_median_ms"] > 0
    assert failure["live_hosts_expelled"] == failure["errors"] == 0
    assert names["errors"] == all_to_all["errors"] == 0
