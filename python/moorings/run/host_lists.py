"""Lists of hosts, as MPI and Slurm write them."""

import itertools
import re
from collections.abc import Iterable, Iterator

from ..errors import Refused

MOST_HOSTS = 100_000
COMMENT = re.compile(r"(?:#|//)[^\n]*|/\*.*?(?:\*/|\Z)", re.DOTALL)
COMMA_BETWEEN_HOSTS = re.compile(r",(?![^\[]*\])")
# What may follow a host: `:4`, `slots=4`, or a count, after which Grid Engine has its queue.
ABOUT_A_HOST = re.compile(r"\s*:\s*\d\S*|\s+[\w-]+\s*=\s*\S*|\s+\d+(?!\S)(\s+\S+@.*)?")
CORES = r"\d+(?:-\d+)?(?:[:+]\d+(?:-\d+)?)*"
# The numbers that go on a binding, or the word after a queue, as in `binding=user:0,2`.
MORE_CORES = re.compile(
    rf"(\s(?:binding\s*=\s*|\d+\s+[^\s,]+@[^\s,]+\s+)[^\s,]+)(?:,{CORES}(?![^\s,]))+"
)
BRACKETS = re.compile(r"\[(\d{1,18}(?:-\d{1,18})?(?:,\d{1,18}(?:-\d{1,18})?)*)\]")


def host_names(lines: Iterable[str]) -> list[str]:
    """Each host once, from lines such as `a,b c`, `a:4`, `c[01-16,20]` and `a slots=4 # note`."""
    bare = COMMENT.sub("\n", "\n".join(lines)).splitlines()
    texts = (MORE_CORES.sub(r"\1", line) for line in bare)
    entries = (entry.strip() for text in texts for entry in COMMA_BETWEEN_HOSTS.split(text))
    words = (word for entry in entries for word in ABOUT_A_HOST.sub("", entry).split())
    patterns = dict.fromkeys(word.partition(":")[0] for word in words)
    names = list(itertools.islice((n for it in patterns for n in expand(it)), MOST_HOSTS + 1))
    if not names:
        raise Refused("the list of hosts is empty")
    if len(names) > MOST_HOSTS:
        raise Refused(f"the list has more than {MOST_HOSTS} hosts")
    return list(dict.fromkeys(names))


def expand(pattern: str) -> Iterator[str]:
    if not (found := BRACKETS.search(pattern)):
        if "[" in pattern or "]" in pattern:
            raise Refused(f"can't read the hosts {pattern}; write a range as in c[01-16,20]")
        yield pattern
        return
    for span in found[1].split(","):
        first, _, last = span.partition("-")
        if not (numbers := range(int(first), int(last or first) + 1)):
            raise Refused(f"the range {span} in the hosts {pattern} runs backwards")
        for number in numbers:
            digits = str(number).zfill(len(first))
            yield from expand(pattern[: found.start()] + digits + pattern[found.end() :])
