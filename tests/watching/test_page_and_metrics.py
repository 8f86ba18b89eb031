"""Seeing who holds the memory: the page in a real browser, the metrics, and `moorings top`."""

import contextlib
import copy
import html
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
import recovery
from prometheus_client.parser import text_string_to_metric_families

import moorings
from support import MB, MOORINGS, await_empty, command, eventually, leave_out, noise, script
from support.faults import Saved, kept_by, paused

MARKUP = "<img src=x onerror=document.title='taken'></script>"


@pytest.fixture
def cluster(start):
    return start(3, memory=256 * MB, carry_limit=1, http="0")


def request(node, path, method="GET", **headers):
    with contextlib.closing(http.client.HTTPConnection(urlsplit(node.page).netloc)) as connection:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


def browse(url, directory):
    """The page as Chromium has it once its script has run. Every name leads to loopback."""
    if not shutil.which("chromium"):
        leave_out("needs chromium: see the packages in .ci/run")
    words = ["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server"]
    words += ["--host-resolver-rules=MAP * 127.0.0.1", f"--user-data-dir={directory}/browser"]
    words += ["--enable-logging=stderr", "--virtual-time-budget=3000", "--dump-dom", url]
    done = subprocess.run(words, capture_output=True, text=True, timeout=120, check=True)
    # An exception, or anything that the page's policy had to block, would show here.
    assert "CONSOLE" not in done.stderr, done.stderr
    return re.sub(r"(?s)<(script|style)>.*?</\1>", "", done.stdout)


def words_of(page):
    untitled = re.sub(r'title="[^"]*"', "", page)
    return " ".join(html.unescape(re.sub(r"<[^>]*>", " ", untitled)).split())


def test_the_page_shows_values_their_holders_and_tickets(cluster, connect, a, tmp_path):
    hostile = connect(cluster.nodes[1], MARKUP)
    large, line = a.put(noise(40 * MB)), sys._getframe().f_lineno
    a.send(hostile.id, large)
    a.dumps(a.put(noise(3 * MB)))
    eventually(
        lambda: hostile.id in str(json.loads(request(cluster.nodes[0], "/snapshot")[1])["values"])
    )

    page = browse(cluster.nodes[0].page, tmp_path)
    text = words_of(page)
    assert re.search(rf"40\.0 MiB .* test_page_and_metrics\.py:{line} .*{re.escape(MARKUP)}", text)
    assert re.search(r"(t[\d.]+) 3\.0 MiB anyone \d+ s moorings cancel \1", text)
    assert all(node.listen in text for node in cluster.nodes)
    assert f"{cluster.nodes[1].listen} 1 {MARKUP} pid {os.getpid()}" in text
    assert len(re.findall(r'<path d="M[\d.,L]+" fill="none"', page)) == 3
    assert "<img" not in re.sub(r'title="[^"]*"', "", page) and "<title>Moorings" in page


def test_the_page_shows_what_is_wrong(start, connect, tmp_path):
    # Silence is noticed long before it ends in an expulsion, so there is time to look.
    cluster = start(3, expel_after=20, carry_limit=1, http="0")
    node = cluster.nodes[0]
    sleeper = "import moorings, sys; w = moorings.connect(*sys.argv[1:], name='sleeper'); input(0)"
    with script(sleeper, node.address) as child:
        child.stdout.read(1)
        child.send_signal(signal.SIGSTOP)
        handle = connect(node).put(noise(MB))
        cluster.nodes[1].kill()
        cluster.nodes[2].kill()
        eventually(lambda: "sleeper" in str(json.loads(request(node, "/snapshot")[1])["status"]))
        text = words_of(browse(node.page, tmp_path))
        assert "2 silent hosts" in text and "1 value short of a backup" in text
        assert re.search(rf"1\.0 MiB {node.id} n\d \(silent\)", text)
        assert re.search(r"1 (silent worker|worker expelled) sleeper", text)

        for other in cluster.nodes[1:]:
            command("expel", other.id, node=node)
        # A snapshot is served again for a second.
        eventually(lambda: len(json.loads(request(node, "/snapshot")[1])["status"]["absent"]) == 2)
        assert "2 absent keepers" in words_of(browse(node.page, tmp_path))
        for other in cluster.nodes[1:]:
            command("expel", other.id, "--dead", node=node)
        eventually(lambda: json.loads(request(node, "/snapshot")[1])["status"]["expelled"], 40)
        text = words_of(browse(node.page, tmp_path))
    assert "1 worker expelled sleeper" in text and "1 value short of a backup" in text
    assert re.search(rf"{handle.id.split('-')[1]} 1\.0 MiB {node.id} no backup yet", text)


def test_another_site_cannot_read_the_page_through_its_own_name(cluster):
    node, port = cluster.nodes[0], urlsplit(cluster.nodes[0].page).port
    for host in ["evil.example", f"localhost.evil.example:{port}", "127.0.0.1.evil.example", ""]:
        assert request(node, "/snapshot", Host=host)[0] == 403
    for host in [f"localhost:{port}", "localhost:8080", "[::1]:80", socket.gethostname()]:
        assert request(node, "/snapshot", Host=host)[0] == 200


def test_beyond_loopback_the_page_needs_its_token(start, tmp_path):
    cluster = start(2, http="0.0.0.0:0")
    node, url = cluster.nodes[0], urlsplit(cluster.nodes[0].page)
    token = url.query.removeprefix("token=")
    assert len(token) == 32 and token not in cluster.secret_file.read_text()
    assert token not in start(1, http="0.0.0.0:0").nodes[0].page
    node.page = f"http://127.0.0.1:{url.port}/?{url.query}"
    for path in ["/", "/snapshot", "/metrics"]:
        for wrong in ["", token[:-1], token + "0", token[::-1]]:
            assert request(node, f"{path}?token={wrong}", Authorization=f"Bearer {wrong}")[0] == 403
        assert request(node, path)[0] == 403
        assert request(node, f"{path}?token={token}")[0] == 200
        assert request(node, path, Authorization=f"Bearer {token}")[0] == 200
    assert cluster.nodes[1].listen in browse(node.page, tmp_path)


def test_the_server_is_on_loopback_read_only_and_unharmed_by_garbage(cluster, a):
    node, url = cluster.nodes[0], urlsplit(cluster.nodes[0].page)
    assert url.hostname == "127.0.0.1" and cluster.nodes[1].page is None
    assert request(node, "/snapshot", "POST")[0] == 405
    assert request(node, "/../../etc/passwd")[0] == 404
    for garbage in [noise(1000), noise(MB), b"GET / HTTP/1.1\r\nHost: " + b"x" * MB]:
        with socket.create_connection((url.hostname, url.port), 20) as stream:
            with contextlib.suppress(ConnectionError):
                stream.sendall(garbage)
                assert stream.recv(1) == b""

    threads = len(os.listdir(f"/proc/{node.pid}/task"))
    with contextlib.ExitStack() as stack:
        address = (url.hostname, url.port)
        idlers = [stack.enter_context(socket.create_connection(address, 20)) for _ in range(100)]
        assert a.put(b"meanwhile").fetch() == b"meanwhile"
        assert len(os.listdir(f"/proc/{node.pid}/task")) <= threads + 40
        assert all(idler.recv(1) == b"" for idler in idlers)
    time.sleep(0.5)
    assert request(node, "/")[0] == 200


def test_prometheus_can_read_the_metrics(cluster, a):
    def metric(name):
        families = text_string_to_metric_families(request(cluster.nodes[0], "/metrics")[1])
        samples = (sample for family in families for sample in family.samples)
        return {s.labels["host"]: s.value for s in samples if s.name == f"moorings_{name}"}

    first, second, third = (node.id for node in cluster.nodes)
    handle = a.put(noise(MB))
    a.send("a", handle)
    assert metric("values") == metric("handoffs_total") == {first: 1, second: 0, third: 0}
    assert 2 * MB <= sum(metric("stored_bytes").values()) < 3 * MB
    cluster.nodes[2].kill()
    eventually(lambda: metric("host_up") == {first: 1, second: 1, third: 0})
    assert third not in metric("handoffs_total")


def test_every_view_shows_a_stream_and_who_holds_it_up(cluster, a, tmp_path):
    node, handle = cluster.nodes[0], a.put(b"day 0")
    out = a.writer('the "sea"', keep=1, cursors=["fast", "slow"])
    out.append(handle)
    a.reader(out.name, cursor="fast").read().done()
    lent = a.reader(out.name, cursor="slow").read()
    waiting = threading.Thread(target=out.append, args=[None])
    waiting.start()
    try:
        assert eventually(lambda: a.stats()["streams"][out.name]["held_up_by"], 60) == "slow"
        for verb in "status", "ls":
            shown = command(verb, node=node).stdout
            assert re.search(r'the "sea" +1 +1 +wait +1 +1\n +fast +0 +0 *\n +slow +1 +1', shown)
            assert 'wait for its cursor "slow"' in shown
        assert "PUBLISHED AS" not in shown and re.search(r'SIZE\nthe "sea" +\d+ B', shown)
        assert re.search(r'\nstream .* the "sea"', command("why", handle.id, node=node).stdout)
        page = words_of(browse(node.page, tmp_path))
        assert re.search(r'the "sea" ?1 of 1 ?1 \(1 waiting\) ?1 ?slow ?1 ?fast ?0', page), page
        assert 'stream the "sea"' in page
        families = text_string_to_metric_families(request(node, "/metrics")[1])
        (lags,) = (it.samples for it in families if it.name == "moorings_cursor_lag")
        lags = {(it.labels["stream"], it.labels["cursor"]): it.value for it in lags}
        assert lags == {(out.name, "fast"): 0, (out.name, "slow"): 1}
    finally:
        lent.done()
        waiting.join()


def test_the_page_and_the_metrics_show_the_voters_and_a_log_with_no_leader(cluster, tmp_path):
    def metric(name):
        families = text_string_to_metric_families(request(node, "/metrics")[1])
        return next(it.samples[0].value for it in families if it.name == f"moorings_{name}")

    node, arbiter = cluster.nodes[0], cluster.arbiter
    assert [metric(name) for name in ("voters", "missing_voters", "has_leader")] == [1, 0, 1]
    assert f"voters {arbiter.id}, leader {arbiter.id}" in words_of(browse(node.page, tmp_path))
    with paused(arbiter.pid):
        eventually(lambda: (metric("has_leader"), metric("missing_voters")) == (0, 1))
        eventually(lambda: json.loads(request(node, "/snapshot")[1])["status"]["missing_voters"])
        text = words_of(browse(node.page, tmp_path))
    assert "The log stands still" in text and f"{arbiter.id} ({arbiter.listen})" in text


def test_the_metrics_the_page_and_top_tell_unavailable_values_from_lost_ones(
    cluster, connect, top, tmp_path
):
    """The watched hosts are the first and the third, and only the other two keep the value."""

    def counts():
        time.sleep(1.1)  # the node serves an answer again for a second
        families = text_string_to_metric_families(request(node, "/metrics")[1])
        values = {family.name: family.samples[0].value for family in families}
        return [values[f"moorings_{n}"] for n in ("unavailable_values", "lost_values")]

    node, doomed = cluster.nodes[0], [cluster.add_node(), cluster.nodes[1]]
    writer, holder = connect(doomed[0]), connect(node)
    saved = kept_by(doomed, lambda: Saved.put(writer, MB)).hand(writer, holder)
    assert counts() == [0, 0]
    for keeper in doomed:
        keeper.kill()
    assert counts() == [1, 0] and "1 value unavailable" in words_of(browse(node.page, tmp_path))
    top.await_screen("Unavailable values: 1")
    for keeper in doomed:
        command("expel", keeper.id, "--dead", node=node)
    assert counts() == [0, 1] and "1 value lost" in words_of(browse(node.page, tmp_path))
    top.await_screen("Lost values: unknown, at least 1")
    saved.handle.drop()
    eventually(lambda: counts() == [0, 0])


def test_what_only_a_published_name_holds_is_counted_when_unavailable_or_lost(cluster, connect):
    def seen():
        status, listed = (
            json.loads(command(verb, "--json", node=node).stdout) for verb in ("status", "ls")
        )
        status["lost"] = status["lost_at_least"]
        return [(status[s] > 0, listed.get(f"{s}_names")) for s in ("unavailable", "lost")]

    node, doomed = cluster.nodes[0], [cluster.add_node(), cluster.nodes[1]]
    writer, publisher = connect(doomed[0]), connect(node)
    with kept_by(doomed, lambda: Saved.put(writer, MB)).hand(writer, publisher).handle as field:
        publisher.publish("checkpoint", {"sst": field})
    eventually(lambda: publisher.stats()["handles"] == 0)
    for keeper in doomed:
        keeper.kill()
    assert seen() == [(True, ["checkpoint"]), (False, [])]
    for keeper in doomed:
        command("expel", keeper.id, "--dead", node=node)
    assert seen() == [(False, []), (True, ["checkpoint"])]
    command("unpublish", "checkpoint", node=node)
    eventually(lambda: seen() == [(False, []), (False, [])])


def test_status_says_when_open_tickets_may_hold_more_than_it_counts(cluster, connect):
    def seen():
        groups = json.loads(command("status", "--json", node=node).stdout)["unavailable_groups"]
        return groups > 0, "more may be unavailable" in command("status", node=node).stdout

    node, doomed = cluster.nodes[0], [cluster.add_node(), cluster.nodes[1]]
    writer = connect(doomed[0])
    writer.dumps(kept_by(doomed, lambda: writer.put(noise(MB))))
    assert seen() == (False, False)
    for keeper in doomed:
        keeper.kill()
    assert seen() == (True, True)


def test_status_says_at_least_while_the_keepers_of_an_open_ticket_are_silent(cluster, connect):
    def says_at_least():
        status = json.loads(command("status", "--json", node=node).stdout)
        words = f"at least {status['unavailable']} unavailable"
        return status["unavailable_is_at_least"], words in command("status", node=node).stdout

    node, doomed = cluster.nodes[0], [cluster.add_node(), cluster.nodes[1]]
    writer, maker = connect(doomed[0]), connect(node)
    with kept_by(doomed, lambda: Saved.put(writer, MB)).hand(writer, maker).handle as field:
        maker.dumps(field)
    eventually(lambda: maker.stats()["handles"] == 0)
    assert says_at_least() == (False, False)
    for keeper in doomed:
        keeper.kill()
    assert says_at_least() == (True, True)


class TestABrokenPair:
    @pytest.fixture
    def network(self, start):
        with recovery.Network(start, 3, http="0") as network:
            yield network

    @pytest.fixture
    def cluster(self, network):
        return network.cluster

    def test_the_metrics_the_page_and_top_name_it(self, network, cluster, a, b, top, tmp_path):
        one, other, third = cluster.nodes
        words = f"{one.id} and {other.id}, going through {third.id}"
        with network.cut_between(one, other):
            a.send(b.id, "ahoy")
            assert b.recv(timeout=10).body == "ahoy"
            top.await_screen(f"Broken pair: {words}")
            assert f"1 broken pair {words}" in words_of(browse(one.page, tmp_path))
            families = text_string_to_metric_families(request(one, "/metrics")[1])
            (pair,) = next(f.samples for f in families if f.name == "moorings_broken_pair")
            named = [pair.labels[label] for label in ("host", "peer", "through")]
            assert named == [one.id, other.id, third.id]
        eventually(lambda: "broken_pair{" not in request(one, "/metrics")[1])


def test_up_serves_the_page():
    words = [MOORINGS, "up", "--json", "--http", "0"]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as up:
        try:
            node = SimpleNamespace(**json.loads(up.stdout.readline()))
            assert len(json.loads(request(node, "/snapshot")[1])["status"]["hosts"]) == 3
        finally:
            up.terminate()


class Terminal:
    """`moorings top`, in tmux."""

    def __init__(self, server):
        self.server = server

    def tmux(self, *words):
        words = ["tmux", "-u", "-S", self.server, *words]
        return subprocess.run(words, capture_output=True, text=True).stdout

    def screen(self):
        return self.tmux("capture-pane", "-p")

    def await_screen(self, pattern):
        eventually(lambda: re.search(pattern, self.screen()), 20, self.screen)

    def resize(self, columns, rows):
        self.tmux("resize-window", "-x", str(columns), "-y", str(rows))


@pytest.fixture
def top(cluster, tmp_path_factory):
    if not shutil.which("tmux"):
        leave_out("needs tmux: see the packages in .ci/run")
    terminal = Terminal(tmp_path_factory.mktemp("t") / "tmux")
    line = f"{MOORINGS} top --node {cluster.nodes[2].address}; echo ended with $?; sleep 60"
    terminal.tmux("new-session", "-d", "-x", "100", "-y", "30", "sh", "-c", line)
    yield terminal
    terminal.tmux("kill-server")


def test_top_follows_the_cluster_in_a_terminal(cluster, connect, a, top):
    top.await_screen("3 hosts, 1 workers, 0 values")
    hostile = connect(cluster.nodes[1], "sly\x1b[2J\x1b]2;taken\x07fox")
    handles, line = [a.put(noise(9 * MB)), hostile.put(noise(MB))], sys._getframe().f_lineno
    top.await_screen(rf"9\.0 MiB .* test_page_and_metrics\.py:{line} +a\n.*1\.0 MiB .* sly.*fox")
    top.tmux("send-keys", "Down")
    top.await_screen(f"Holders of {handles[1].id.split('-')[1]} ")
    assert "taken" not in top.tmux("display-message", "-p", "#{pane_title}")
    top.resize(20, 4)
    top.resize(100, 30)
    cluster.nodes[2].kill()
    top.await_screen("Out of date")
    top.tmux("send-keys", "q")
    top.await_screen("ended with 0")


@pytest.mark.parametrize("columns", [100, 80, 36])
def test_top_shows_whole_ids(a, top, columns):
    top.resize(columns, 40)
    handles = [a.put(noise(size * MB)) for size in (9, 2, 1)]
    first, second, third, holder = (re.escape(it.id.split("-")[1]) for it in (*handles, a))
    top.await_screen(rf"(?ms)^{first} .*^{second} .*^{third} .*^worker +{holder}\b")


@pytest.mark.parametrize("host", [0, 1], ids=["on its host", "on another host"])
def test_store_full_names_the_largest_holders(start, connect, host):
    nodes = start(2, memory=64 * MB).nodes
    producer, hoarder = connect(nodes[0]), connect(nodes[host], "hoarder")
    handle, line = producer.put(noise(50 * MB)), sys._getframe().f_lineno
    producer.send("hoarder", handle)
    handle.drop()
    with pytest.raises(moorings.StoreFull) as refusal:
        producer.put(noise(30 * MB), timeout=3)
    message, called = str(refusal.value), hoarder.id.split("-")[1] if host else "hoarder"
    assert re.search(
        rf"50\.0 MiB\) put at \S*test_page_and_metrics\.py:{line}, held by {called}", message
    )


@pytest.mark.parametrize("kind", [{}, {"to": "b"}, {"reusable": True}], ids=str)
def test_cancel_frees_a_forgotten_ticket(cluster, a, b, kind):
    node = cluster.nodes[2]
    with a.put(noise(MB)) as handle:
        data = a.dumps(handle, **kind)
    (ticket,) = json.loads(command("ls", "--json", node=node).stdout)["tickets"]
    eventually(lambda: ticket["id"] in command("why", handle.id, node=node).stdout)
    command("cancel", ticket["id"], node=node)
    await_empty(a)
    with pytest.raises(moorings.HandleExpired):
        b.loads(data)
    assert "no host has ticket" in command("cancel", ticket["id"], node=node, check=False).stderr


@pytest.mark.parametrize("kind", [{}, {"to": "b"}, {"reusable": True}], ids=str)
def test_ls_counts_each_value_of_a_ticket_once(cluster, a, b, kind):
    """Bug 1043."""
    grid = a.put(noise(MB))
    a.dumps([grid, copy.copy(grid), a.put([grid])], **kind)
    listed = json.loads(command("ls", "--json", node=cluster.nodes[2]).stdout)
    (ticket,) = listed["tickets"]
    assert ticket["nbytes"] == sum(value["nbytes"] for value in listed["values"])


def test_a_new_owner_counts_no_holders_while_a_member_has_yet_to_report(start, connect):
    cluster = start(5, carry_limit=1, expel_after=120)
    owner, writer = cluster.nodes[0], connect(cluster.nodes[0])

    def why(node):
        return json.loads(command("why", value, "--json", node=node).stdout)["value"]

    with writer.put(bytes(MB)) as handle:
        value = handle.id
        backups = why(owner)["backups"]
        far, asked, _ = (node for node in cluster.nodes[1:] if node.id not in backups)
        holder = connect(far)
        writer.send(holder.id, handle)
        held = holder.recv(timeout=10).body
    eventually(lambda: [it["id"] for it in why(asked)["holders"]] == [str(holder.id)])
    with paused(far.pid), paused(owner.pid):
        eventually(lambda: why(asked)["owner"] != owner.id, 30)
        assert why(asked)["holder_count"] is None
    eventually(lambda: why(asked)["holder_count"] == 1)
    assert held.fetch() == bytes(MB)
