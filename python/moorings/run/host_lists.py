"""Lists of hosts, as MPI and the batch systems write them.

What is known to follow a host is passed over. Every other word must be a host, or is refused.
"""

import contextlib
import itertools
import re
import socket
from collections.abc import Container, Iterable, Iterator

from ..errors import Refused

MOST_HOSTS = 100_000
COMMENT = re.compile(r"(?:#|//)[^\n]*|/\*.*?(?:\*/|\Z)", re.DOTALL)
CORES = r"\d+(?:-\d+)?(?:[:+]\d+(?:-\d+)?)*"
ABOUT_A_HOST = re.compile(
    rf"""
    # Lists of cores, which have commas: MPICH's `binding=user:0,2`, Open MPI's `slot=0,2`, ...
    (?: \s+ (?:binding|slot) \s*=\s* [^\s,]+
      # Grid Engine's count, queue and cores, ...
      | \s+ \d+ \s+ [^\s,]+@[^\s,]+ (?:\s+ [^\s,]+)?
      # or a count, or one of LSF's lists of cores and sockets.
      | \s+ \d+(?:-\d+)? (?![^\s,])
    ) (?: ,{CORES} (?![^\s,]) )*
    | \s+ [\w-]+ \s*=\s* [^\s,]*  # slots=4
    | \s+ : \s* \d+ | : \s+ \d+  # a count, with blanks at its colon
    """,
    re.VERBOSE,
)
# Open MPI's rank files, which LSF writes too.
RANK = re.compile(r"^\s*rank\s+\d+\s*=")
WORD = re.compile(r"(?:\[[^\]\s]*\]|[^\s,])+")
# PBS joins hosts with `+`.
PLUS_BEFORE_A_HOST = re.compile(r"(/[\d*,-]+)\+")
# MPICH's `a:4` or `a:4:ifhn=b`, Intel's `a:4:eth0`, Slurm's `a*4`, and PBS's `a/0*4`.
COUNT = re.compile(r"(?:(?::\d+(?::[\w.-]+)?)?(?::\w+=[\w.-]*)*:?|\*\d+|/[\d*-]+)$")
IPV6 = re.compile(r"::|(?:[0-9a-fA-F]{1,4}:){7}")
BRACKETS = re.compile(r"\[(\d{1,18}(?:-\d{1,18})?(?:,\d{1,18}(?:-\d{1,18})?)*)\]")
HOST = re.compile(r"(?:[^@]+@)?(?!\d+(?:\.\d+){0,2}$)\w[\w.-]*", re.ASCII)


def text_of(file: bytes) -> str:
    """UTF-8. Any other bytes may be in comments."""
    if b"\0" in file:
        raise Refused("the file of hosts is in UTF-16, or is no text; save it as UTF-8")
    return file.decode("utf-8-sig", "replace")


def host_names(lines: Iterable[str]) -> list[str]:
    """Each host once, from lines such as `a,b c`, `a:4`, `c[01-16,20]` and `a slots=4 # note`."""
    patterns = dict.fromkeys(patterns_in(COMMENT.sub("\n", "\n".join(lines))))
    names = list(itertools.islice((n for it in patterns for n in expand(it)), MOST_HOSTS + 1))
    if not names:
        raise Refused("the list of hosts is empty")
    if len(names) > MOST_HOSTS:
        raise Refused(f"the list has more than {MOST_HOSTS} hosts")
    for name in itertools.filterfalse(HOST.fullmatch, names):
        raise Refused(
            f"{name!r} in the list of hosts is no host's name; write one on each line, "
            "or put commas between them"
        )
    # Two nodes can't share a host, and its name has no case.
    spellings = {name.lower(): name for name in names}
    return list({identity(it, spellings): name for it, name in spellings.items()}.values())


def identity(name: str, listed: Container[str]) -> str:
    """One for all of a host's names, as far as that can be told without looking every host up."""
    if name in ("localhost", "127.0.0.1", here := socket.gethostname().lower()):
        return here.partition(".")[0]
    if (short := name.partition(".")[0]) != name and short in listed:
        with contextlib.suppress(OSError, UnicodeError):
            if socket.gethostbyname(short) == socket.gethostbyname(name):
                return short
    return name


def slurm_names(hosts: str) -> list[str]:
    """Slurm's own names for its hosts need not be any that a network knows."""
    return [name for pattern in WORD.findall(hosts) for name in expand(pattern)]


def patterns_in(text: str) -> Iterator[str]:
    for line in text.splitlines():
        bare = ABOUT_A_HOST.sub("", RANK.sub("", line).strip())
        for word in WORD.findall(PLUS_BEFORE_A_HOST.sub(" ", bare)):
            if IPV6.search(word):
                raise Refused(f"{word} in the list of hosts is IPv6; give names, or IPv4 addresses")
            yield COUNT.sub("", word)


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
