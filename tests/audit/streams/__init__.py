"""Records writers, readers and plots while nodes fail, and checks the promises of streams.

`client` is the load, `stage` has the faults, and `judge`, `teams` and `saves` the rules.
"""

QUEUE, LIVE, FIELDS = "queue", "live", "fields"
RANKS = 4
TERMS = {
    QUEUE: {"keep": 6, "when_full": "wait", "cursors": ["work", "sum"]},
    LIVE: {"keep": 3, "when_full": "drop", "cursors": ["sum"]},
    FIELDS: {"keep": 3, "when_full": "wait", "cursors": ["sum"]},
}


def place_of(number):
    """A number without its leaps."""
    return number % 2**32
