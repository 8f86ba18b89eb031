"""What `attach` sets up on the scheduler and on each worker.

Dask may load a pickle many times or never, so its pickles of a handle keep nothing alive. Instead,
an argument is held by the scheduler's own copy of the task, and a result or an exception by these
plugins for as long as Dask has it.
"""

from __future__ import annotations

import contextlib
import copy
import functools
import gc
import logging
import threading
from collections import deque
from typing import Any, NamedTuple

from distributed import SchedulerPlugin, WorkerPlugin
from tornado.ioloop import PeriodicCallback

from .. import Error, Handle, PeerGone, Refused, Worker
from .._worker import _current_worker
from . import (
    _calls,
    _exceptions,
    _expressions,
    _locality,
    _pickles,
    _requests,
    _runs,
    _scatters,
    _shuffles,
    _spills,
    _stored,
    _threads,
)
from ._pickles import Anchor, LostHandle, holding, own_worker
from ._tickets import TicketsByKey, is_needed

logger = logging.getLogger(__name__)

TICK_MS = 1000
IDLE_TICKS = 2
RECONNECT_SECONDS = 1
# A worker answers this request of Dask's by asking for the scheduler's mailbox.
FIND_MAILBOX = "moorings_find_mailbox"
# A task in one of these may have ended, unknown to its worker.
RUNNING = "executing", "long-running", "cancelled", "resumed"
ENDED = "memory", "erred"
FIRE_AND_FORGET = "fire-and-forget"


class Failure(NamedTuple):
    """One run of a task that has raised. A retry has no use for its exception."""

    key: Any
    run: int


async def attach(client: Any, worker: Worker) -> None:
    address, theirs = worker.address, await client.run_on_scheduler(attached_cluster)
    if theirs and theirs != cluster_of(worker):
        raise Refused(
            f"this Dask cluster is attached to the Moorings cluster {theirs}, and {worker.id} is "
            "in another; connect to that one, or start a new Dask cluster"
        )
    install(address)
    await client.run_on_scheduler(reinstate)
    await client.register_plugin(OnScheduler(address))
    await client.register_plugin(OnWorker(address, await client.run_on_scheduler(mailbox_id)))
    await client.run(_locality.tell_host, on_error="ignore")


def install(address: str | None) -> None:
    _pickles.install(address)
    _calls.install()
    _exceptions.install()
    _expressions.install()
    _requests.install()
    _scatters.install()
    _shuffles.install()
    _spills.install()
    _stored.install()
    _threads.install()


def cluster_of(worker: Worker) -> str:
    return worker.id.partition("-")[0]


def started_plugin(scheduler: Any) -> OnScheduler | None:
    """Dask does not stop a plugin that it unregisters, so a scheduler has one for all its life."""
    return getattr(scheduler, "moorings_plugin", None)


def reinstate(dask_scheduler: Any) -> None:
    if (plugin := started_plugin(dask_scheduler)) and plugin.name not in dask_scheduler.plugins:
        plugin.catch_up()
        dask_scheduler.add_plugin(plugin)


def attached_cluster(dask_scheduler: Any) -> str | None:
    if not (plugin := started_plugin(dask_scheduler)):
        return None
    # A new cluster may have been started at the same address.
    with contextlib.suppress(Error), Worker(plugin.mailbox.address, None, None) as worker:
        return cluster_of(worker)
    return cluster_of(plugin.mailbox)


def mailbox_id(dask_scheduler: Any) -> str:
    return dask_scheduler.plugins[OnScheduler.name].mailbox.id


def without_frames(record: logging.LogRecord) -> logging.LogRecord:
    """A worker keeps its log, and a traceback's frames would keep the results it failed to send."""
    record = copy.copy(record)
    logging.Formatter().format(record)  # Leaves the traceback's text in the record.
    record.msg, record.args, record.exc_info = record.message, None, None
    return record


class OnWorker(WorkerPlugin):
    """Holds the handles in each result that the worker has, in memory or spilled to disk."""

    name = "moorings"
    idempotent = True

    def __init__(self, address: str, scheduler: str) -> None:
        self.address = address
        self.scheduler = scheduler
        self.results: dict[Any, list[Anchor]] = {}
        # A pickle of one of these is good for as long as the handle itself lives.
        self.unanchored: dict[Any, list[Handle | LostHandle]] = {}
        # The keepers of each exception, from the end of its task until Dask has noted that.
        self.raised: dict[Any, list[Any]] = {}
        self.idle_ticks = 0

    def setup(self, worker: Any) -> None:
        install(None)
        _pickles.last_resort = self.address
        self.worker = worker
        worker.handlers[FIND_MAILBOX] = self.find_mailbox
        worker.loop.add_callback(_locality.tell_host, worker)
        # Its handler, for data that has been sent, stays the plain method.
        worker.update_data = functools.partial(_stored.scatter, worker)
        self.handlers = _requests.Handlers(worker)
        self.answers = _runs.WorkersAnswers(self.handlers, self)
        worker._deque_handler.emit = lambda record: worker.logs.append(without_frames(record))
        self.ticker = PeriodicCallback(self.tick, TICK_MS)
        self.ticker.start()
        # This comes last. If it raises, Dask runs on, and never sets the plugin up again.
        _pickles.install(_current_worker(self.address).address)

    def tick(self) -> None:
        self.idle_ticks += 1
        if self.idle_ticks == IDLE_TICKS:
            # A failed task's frames are cyclic garbage, which an idle process never collects.
            gc.collect()

    def transition(self, key: Any, start: str, finish: str, **_: Any) -> None:
        self.idle_ticks = 0
        _shuffles.install_for_disk()
        if finish != "memory":
            self.release(key)
        elif key not in self.results and key in self.worker.data:
            self.hold(key)
        if finish not in RUNNING and (keepers := self.raised.pop(key, None)) and finish == "error":
            self.unanchored[key] = [it for it in keepers if not isinstance(it, Anchor)]
            self.keep(key, [it for it in keepers if isinstance(it, Anchor)])

    def teardown(self, worker: Any) -> None:
        self.ticker.stop()
        self.handlers.restore()
        vars(worker).pop("update_data", None)
        self.answers.unread.clear()
        self.unanchored.clear()
        self.raised.clear()
        _spills.forget_if_closing(worker)
        for key in list(self.results):
            self.release(key)

    def hold(self, key: Any) -> None:
        anchors = []
        found = _pickles.Search(result := self.worker.data[key])
        if found.lost:
            self.unanchored.setdefault(key, []).extend(found.lost)
        for handle in {each.id: each for each in found.handles}.values():
            try:
                anchor = Anchor.of(handle)
            except Error:
                # If the reason lasts, the handle tells it to whoever uses it next.
                self.unanchored.setdefault(key, []).append(handle)
            else:
                anchors.append(anchor)
        self.keep(key, anchors)
        if found.handles or not found.is_complete:
            adopted = _stored.adopted(result, self.unanchored.get(key, []))
            if adopted is not result:
                self.worker.data[key] = adopted

    def keep(self, key: Any, anchors: list[Anchor]) -> None:
        for anchor in anchors:
            anchor.results += 1
        if anchors:
            self.results[key] = anchors
            try:
                self.tell_scheduler(key)
            except PeerGone:
                self.worker.loop.add_callback(self.find_mailbox)

    def tell_scheduler(self, key: Any) -> None:
        if handles := holding(anchor.handle for anchor in self.results[key] if anchor.worker.alive):
            task = self.worker.state.tasks.get(key)
            owner = Failure(key, task.run_id) if task and task.state == "error" else key
            own_worker().send(self.scheduler, (owner, handles))

    async def find_mailbox(self) -> None:
        """The scheduler has a new one once its node has restarted, and holds nothing."""
        mailbox = await self.worker.scheduler.moorings_mailbox()
        if mailbox != self.scheduler:
            self.scheduler = mailbox
            for key in self.results:
                self.tell_scheduler(key)
            self.answers.tell_all()

    def release(self, key: Any) -> None:
        self.unanchored.pop(key, None)
        for anchor in self.results.pop(key, ()):
            anchor.results -= 1


class OnScheduler(SchedulerPlugin):
    """Holds each result's handles too, in case a worker dies while its pickle is on the way."""

    name = "moorings"
    idempotent = True

    def __init__(self, address: str) -> None:
        self.address = address
        self.results: dict[Any, list[Handle]] = {}
        self.failures: dict[Failure, list[Handle]] = {}
        self.sent: dict[Any, _pickles.SentTask] = {}

    async def start(self, scheduler: Any) -> None:
        install(address := _current_worker(self.address).address)
        # `connect` would make it the newest worker of what is often the user's own process.
        self.mailbox = Worker(address, None, None)
        # Nothing below may fail, or the next `attach` would replace these handlers again.
        self.scheduler = scheduler
        scheduler.add_plugin = self.add_plugin
        self.handlers = _requests.Handlers(scheduler)
        self.handlers.replace("publish_put", self.hold_and_publish)
        self.unread = _requests.UnreadAnswers(self.handlers)
        self.answers = _runs.SchedulersAnswers(self.handlers, self.unread)
        self.tickets = TicketsByKey(scheduler)
        _scatters.Scatters(self.handlers, self.tickets)
        self.sweeper = PeriodicCallback(self.sweep, TICK_MS)
        self.sweeper.start()
        self.locality = _locality.Locality(scheduler)
        self.closed = threading.Event()
        scheduler.handlers["moorings_mailbox"] = lambda: self.mailbox.id
        threading.Thread(target=self.listen, name="moorings-dask", daemon=True).start()
        self.catch_up()
        scheduler.moorings_plugin = self

    def catch_up(self) -> None:
        """Dask tells a plugin nothing while it is not registered."""
        scheduler, tasks = self.scheduler, self.scheduler.tasks
        for worker in scheduler.workers:
            self.add_worker(scheduler, worker)
        for worker in self.locality.hosts.keys() - scheduler.workers.keys():
            self.remove_worker(scheduler, worker)
        self.results = {key: it for key, it in self.results.items() if is_needed(scheduler, key)}
        for key in list(self.sent):
            if key not in tasks or tasks[key].state in ENDED:
                del self.sent[key]
        for key in self.tickets.wanted.keys() - tasks.keys():
            self.tickets.forget(key)

    def add_plugin(self, *arguments: Any, **options: Any) -> None:
        """This one stays last, since Dask keeps the last for as long as any worker that joins."""
        type(self.scheduler).add_plugin(self.scheduler, *arguments, **options)
        if self.name in (plugins := self.scheduler.plugins):
            plugins[self.name] = plugins.pop(self.name)

    async def hold_and_publish(self, *, data: Any, **others: Any) -> Any:
        """The scheduler keeps a dataset as a pickle, and its handles go when that does."""
        for dataset in data:
            dataset.moorings_handles = _pickles.load_handles_in(dataset)
        try:
            for dataset in data:
                _pickles.refuse_lost(dataset.moorings_handles)
            return await self.handlers.plain["publish_put"](data=data, **others)
        except Exception:
            # The scheduler's log keeps the traceback, and with it the datasets that were refused.
            kept = {id(it["data"]) for it in self.scheduler.extensions["publish"].datasets.values()}
            for dataset in data:
                if id(dataset) not in kept:
                    dataset.moorings_handles.clear()
            raise

    def update_graph(self, scheduler: Any, *, tasks: Any, **_: Any) -> None:
        self.locality.steer(tasks)

    def remove_worker(self, scheduler: Any, worker: str, **_: Any) -> None:
        self.locality.hosts.pop(worker, None)

    def add_worker(self, scheduler: Any, worker: str) -> None:
        # This debugging log would keep the arguments of the last thousand batches of tasks alive.
        scheduler.stream_comms[worker].recent_message_log = deque(maxlen=0)

    def listen(self) -> None:
        while not self.closed.is_set():
            if not self.mailbox.alive:
                self.reconnect()
                continue
            try:
                self.scheduler.loop.add_callback(self.hold, *self.mailbox.recv().body)
            except Error as error:
                if self.scheduler.status.name == "running":
                    logger.warning("Moorings: %s", error)
        self.mailbox.close()

    def reconnect(self) -> None:
        try:
            self.mailbox = Worker(self.mailbox.address, None, None)
        except Error:
            self.closed.wait(RECONNECT_SECONDS)
        else:
            self.scheduler.loop.add_callback(self.announce_mailbox)

    async def announce_mailbox(self) -> None:
        await self.scheduler.broadcast(msg={"op": FIND_MAILBOX}, on_error="ignore")

    def hold(self, key: Any, handles: list[Handle]) -> None:
        if isinstance(key, _runs.Answer):
            self.answers.hold(key, handles)
        elif isinstance(key, Failure):
            self.failures[key] = handles
        elif is_needed(self.scheduler, key):
            self.results.setdefault(key, []).extend(handles)

    def sweep(self) -> None:
        if self.name not in self.scheduler.plugins:
            self.catch_up()
        self.tickets.sweep()
        # Dask would keep for good a task that had ended before it heard of `fire_and_forget`.
        forgotten = getattr(self.scheduler.clients.get(FIRE_AND_FORGET), "wants_what", ())
        if ended := [task.key for task in forgotten if task.state in ENDED]:
            self.scheduler.client_releases_keys(ended, FIRE_AND_FORGET)
        for failure in list(self.failures):
            task = self.scheduler.tasks.get(failure.key)
            if not task or task.run_id != failure.run or task.state not in ("processing", "erred"):
                del self.failures[failure]

    def transition(self, key: Any, start: str, finish: str, *_: Any, **__: Any) -> None:
        if finish == "processing" and key not in self.sent:
            self.sent[key] = _pickles.SentTask(self.scheduler.tasks[key].run_spec)
        elif finish in (*ENDED, "forgotten"):
            self.sent.pop(key, None)
        if key in self.results and not is_needed(self.scheduler, key):
            del self.results[key]
        if finish == "forgotten":
            # Work stealing can remember a cancelled task for ever, and with it its arguments.
            self.scheduler.tasks[key].run_spec = None
            self.tickets.forget(key)

    def restart(self, scheduler: Any) -> None:
        self.results.clear()
        self.sent.clear()
        self.tickets.forget_all()

    async def close(self) -> None:
        self.handlers.restore()
        self.unread.close()
        self.sweeper.stop()
        self.closed.set()
        self.mailbox.close()
        await self.tickets.close()
