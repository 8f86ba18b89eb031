"""A host leaves, though its spill disk no longer gives some values that it alone keeps."""

import contextlib
import subprocess

import pytest

from keeping.spill_scenes import directory as directory
from keeping.spill_scenes import push_to_disk
from keeping.test_spill_disks import ROOMY, id_of_node, start_on_faulty_disk
from support import MB, MOORINGS, eventually
from support.faults import Saved


@pytest.fixture
def scene(tmp_path, directory, request):
    """The first host has one group, with a value that its disk fails to give and a sound one."""
    with contextlib.ExitStack() as stack:
        flags = "--copies=1", f"--expel-after={request.param}"
        hosts = (
            start_on_faulty_disk(stack, tmp_path, directory, index, *flags, memory=ROOMY)
            for index in range(2)
        )
        maker, faulty, node = next(hosts)
        spilled = Saved.put(maker, 2 * MB)
        push_to_disk(maker, memory=ROOMY)
        sound = Saved.put(maker, MB)
        faulty.fails_reads = lambda: True
        holder, _, _ = next(hosts)
        yield maker, node, holder, spilled.hand(maker, holder), sound.hand(maker, holder)


@pytest.mark.slow
@pytest.mark.parametrize("scene", [30], indirect=True)
def test_a_stop_hands_over_the_sound_values_of_a_group(scene):
    _, node, holder, _, sound = scene
    node.terminate()
    eventually(lambda: id_of_node(holder) in sound.handle.hosts, 60)
    node.kill()
    sound.check()


@pytest.mark.slow
@pytest.mark.parametrize("scene", [6], indirect=True)
def test_a_drain_is_undone_and_says_why(scene, tmp_path):
    maker, *_ = scene
    words = [MOORINGS, "drain", "--node", tmp_path / "0"]
    drain = subprocess.run(words, capture_output=True, text=True, timeout=90)
    assert drain.returncode and "spill disk does not give" in drain.stderr
    Saved.put(maker, 1000).check()
