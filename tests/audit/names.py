"""The judge's checks of published names, of names that are taken over, and of news of a death."""

from math import inf

from .history import grouped

# After these, a name may mean the old object or the new.
UNDECIDED = (None, "Timeout", "Unavailable", "Expelled")


def check_lookups(judge):
    """A lookup gives what some call wrote, and nothing had surely been written over that."""
    history = judge.history
    lookups = grouped(judge.of["lookup"], lambda call: call.name)
    for name, reads in lookups.items():
        writes = [write for write in history.writes[name] if write.error in UNDECIDED]
        first_seen = {}
        for read in (read for read in reads if read.version):
            first_seen[read.version] = min(read.end, first_seen.get(read.version, inf))

        def done(write, first_seen=first_seen):
            return min(write.end if write.ok else inf, first_seen.get(write.version, inf))

        for read in (read for read in reads if read.ok or read.error == "NotFound"):
            floor = max((w.start for w in writes if done(w) < read.start), default=-inf)
            sources = [w for w in writes if w.version == read.version and w.start < read.end]
            is_fresh = any(min(history.settled(w), done(w)) >= floor for w in sources)
            is_fresh |= not read.version and floor == -inf
            judge.demand("lookups are fresh", is_fresh, read, *sources[-1:])
            if read.version and sources:
                judge.demand("exact bytes", read.got == sources[0]["values"], read, sources[0])


def successors(history, worker):
    born = history.workers[worker]
    return [
        each for each in history.claims[born.name] if each is not born and each.end > born.start
    ]


def is_replaced(history, worker, by):
    after = history.workers[worker].end
    return [
        each
        for each in successors(history, worker)
        if each.ok and after < each.start and each.end < by
    ]


def check_take_overs(judge):
    history = judge.history
    for call in judge.of["publish"]:
        if history.workers[call.worker].name and is_replaced(history, call.worker, call.start):
            judge.demand("a replaced worker can't publish", not call.ok, call)
    for hail in judge.of["hailed"]:
        judge.demand("senders switch", hail.to == history.workers[hail.worker].name, hail)
        # A new holder that can't be reached can't be heard of.
        newer = is_replaced(history, hail.worker, hail.sent - 1)
        is_excused = newer and history.near(newer[0].start, hail.sent)
        judge.demand("senders switch", not newer or is_excused, hail, *newer[:1])


def check_news(judge):
    history = judge.history
    news = {(each.worker, each.of): each for each in judge.of["news"]}
    for watch in judge.of["watch"]:
        heard = news.get((watch.worker, watch.of))
        if heard and heard.error in (None, "PeerGone"):
            judge.demand("news is true", history.may_be_gone(watch.of, heard.end), heard)
        due = history.deadline(
            max(history.gone(watch.of), watch.start), set(range(history.run.hosts))
        )
        if due < history.last and not history.may_be_gone(watch.worker, due):
            is_told = heard and (heard.end < due or history.own_trouble(heard))
            judge.demand("news comes", is_told, watch, heard)
    for call in judge.of["workers"]:
        if call.ok:
            is_calm = not history.near(call.start, call.end)
            for worker, born in history.workers.items():
                if born.end < call.start and not history.may_be_gone(worker, call.end):
                    judge.demand("workers are listed", worker in call.ids, worker, call.start)
                elif is_calm and history.gone(worker) < call.start - 1:
                    judge.demand("workers are listed", worker not in call.ids, worker, call.start)
