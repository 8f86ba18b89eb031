"""Cuts a benchmark's JSON down to one line: moorings bench counts --json | bench/brief.py LABEL

A wait is [count, unfinished, p50, p99, p99.9, maximum], in milliseconds. Where there are two, the
first is direct and the second passes three relays.
"""

import json
import sys

WAITS = {
    "exchange": "exchange_ms",
    "handoff": "handoff_ms",
    "floor": "loaded_floor_ms",
    "idle": "idle_floor_ms",
    "free": "drop_to_free_ms",
}
KEPT = {
    "rate": "handoffs_per_s",
    "handle_bytes": "node_bytes_per_handle",
    "worst_survivor": "worst_surviving_wait_ms",
    "put_rate": "put_bytes_per_s",
    "errors": "errors",
}


def rounded(value):
    if isinstance(value, dict):
        return {name: rounded(item) for name, item in value.items()}
    if isinstance(value, list):
        return [rounded(item) for item in value]
    if isinstance(value, float):
        return round(value) if value >= 100 else float(f"{value:.3g}")
    return value


def brief(result: dict) -> dict:
    gate = result["gate"]
    line = {"gate": [gate["passed"], gate["after_s"]]}
    if result["options"]["workload"] == "sizes":
        return line | {k: v for k, v in result.items() if k not in ("options", "machines", "gate")}
    for name, key in WAITS.items():
        line[name] = [list(row.values()) for row in result.get(key, {}).values()]
    line |= {name: result[key] for name, key in KEPT.items() if result.get(key)}
    line["bookkeeping"] = list(result["bookkeeping_per_handoff"].values())  # Messages, bytes.
    line["cores"] = [result["cores"][k] for k in ("each_node", "busiest_node", "all_workers")]
    if "load_fetch_ms" in result:  # Up to 10 KB, 100 KB and 1 MB.
        line["fetch_p50_p99"] = [[r["p50"], r["p99"]] for r in result["load_fetch_ms"].values()]
        line["store_mb"] = result["memory_over_time"][-1]["shared_bytes"] / 2**20
    if "load_fetch_ms" in result and not result["options"]["fault"]:
        samples, at_rest = result["memory_over_time"], result["node_private_bytes_at_rest"]
        line["handles"] = result["handles_listed"]
        line["handle_bytes_by_sample"] = [
            (sample["private_bytes"] - at_rest) / sample["handles"] for sample in samples
        ]
        line["p99_by_tenth"] = result["p99_by_tenth_of_run_ms"]
        line["puts"], line["remote_fetches"] = result["puts_per_s"], result["remote_fetches_per_s"]
    return line


if __name__ == "__main__":
    line = {"run": sys.argv[1], **brief(json.load(sys.stdin))}
    print(json.dumps(rounded(line), separators=(",", ":")))
