"""The pass `streams`. A run's seed is its place here, so new ones go last."""

CLIENTS = "kill_clients pause_client replace_counter kill_rank pause_rank"
HOSTS = "kill_node pause_node cut_node cut_link stop_node"
LEADERS = "kill_leader pause_leader cut_leader"

STREAMS = {
    "streams-voters": f"--voters=3 {CLIENTS} {LEADERS} {HOSTS} kill_rank",
    "streams-saves": f"--saves {HOSTS} {CLIENTS}",
    "streams-lossy": f"--voters=5 --hosts=5 --loss=0.01 {LEADERS} {HOSTS} kill_rank",
    "streams-large": f"--biggest={256 << 20} --memory=6GiB kill_node kill_rank pause_node cut_node",
}


def streams_options(name):
    return ["--team", f"--seed={1 + list(STREAMS).index(name)}", *STREAMS[name].split()]
