"""An operator's `recover`, and the nodes that a false verdict freezes."""

from support import command, eventually


def force_recovery(node, without):
    words = "recover", "--force", "--without", ",".join(other.id for other in without)
    eventually(lambda: command(*words, node=node, check=False).returncode == 0, 30)


def assert_recovery_is_refused(node, without):
    """Whether or not the operator names them."""
    for words in [], ["--without", ",".join(other.id for other in without)]:
        refusal = command("recover", *words, node=node, check=False)
        assert refusal.returncode == 1 and "--force" in refusal.stderr, refusal
        assert all(other.id in refusal.stderr for other in without)


def is_frozen(node):
    return "this node is frozen" in command("status", node=node, check=False).stderr


def salvage(node, folder, start, connect):
    """Gives a worker of a new cluster, which has loaded what was salvaged."""
    command("salvage", folder, node=node)
    worker = connect(start(1, copies=1, memory="64MiB").nodes[0])
    worker.load(folder)
    return worker
