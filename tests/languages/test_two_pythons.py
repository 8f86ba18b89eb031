"""Workers that run different versions of Python, of which one is 3.14."""

import re
import subprocess
import sys
import textwrap

import pytest

from support import other_python

START = "import enum, sys, typing, numpy as np, moorings\nworker = moorings.connect(sys.argv[1])\n"


def run(python, node, source):
    """As if it were typed in, so that what it defines travels by value."""
    words = [python, "-c", START + textwrap.dedent(source), node.address]
    return subprocess.check_output(words, text=True, timeout=60)


def version_of(python):
    return re.search(r"\d+\.\d+", subprocess.check_output([python, "-V"], text=True))[0]


@pytest.fixture(params=["this sends", "the other sends"])
def pythons(request):
    both = [sys.executable, other_python()]
    return both if request.param == "this sends" else both[::-1]


def test_a_definition_from_another_python_is_refused_by_every_route(cluster, pythons):
    sender, reader = pythons
    send = """
        class Basin(enum.Enum):
            ARCTIC = 1
        class Model:
            def step(self):
                return 60
        def with_a_worker():
            return worker.id

        definitions = [lambda pair: pair[0] + pair[1], Basin.ARCTIC, Model(), with_a_worker]
        for number, each in enumerate(definitions):
            worker.publish(f"name {number}", each)
        worker.publish("others", [(worker.put(each), worker.dumps(each)) for each in definitions])
        for each in *definitions, "the next":
            worker.send("reader", each)
        worker.flush()
    """
    read = f"""
        import functools, subprocess

        worker = moorings.connect(sys.argv[1], name="reader")
        subprocess.run([{str(sender)!r}, "-c", {START + textwrap.dedent(send)!r}, sys.argv[1]])
        for number, (handle, ticket) in enumerate(worker.lookup("others")):
            for load in (
                functools.partial(worker.lookup, f"name {{number}}"),
                handle.fetch,
                functools.partial(worker.loads, ticket),
                functools.partial(worker.recv, timeout=10),
            ):
                try:
                    load()
                except moorings.Refused as error:
                    print(error)
                except moorings.BadMessage as error:
                    print(error.__cause__)
        print(worker.recv(timeout=10).body)
    """
    *errors, last = run(reader, cluster.nodes[0], read).splitlines()
    words = f"under Python {version_of(sender)} can't be loaded by Python {version_of(reader)};"
    assert [words in error for error in errors] == [True] * 16 and last == "the next"


def test_data_and_imported_classes_pass_between_versions(cluster, pythons):
    body = """
        import datetime, fractions, http, math
        body = np.arange(3.0), fractions.Fraction(1, 3), datetime.date.min, http.HTTPStatus.OK
        body += (math.sin,)
    """
    run(pythons[0], cluster.nodes[0], body + "    worker.publish('it', (body, worker.put(body)))")
    read = """
        sent, handle = worker.lookup("it")
        print(str(sent) == str(handle.fetch()) == str(body))
    """
    assert run(pythons[1], cluster.nodes[1], body + read) == "True\n"


@pytest.mark.parametrize(
    "definition",
    [
        "class Basin(enum.Enum): ARCTIC = 1\nbasin = Basin.ARCTIC",
        "class Basin(typing.NamedTuple): depth: float\nbasin = Basin(1205)",
    ],
    ids=["enumeration", "named tuple"],
)
def test_a_class_stays_one_though_its_type_hints_are_read_between_sends(
    cluster, python, definition
):
    send = """
        worker.publish("first", basin)
        typing.get_type_hints(Basin)
        worker.publish("second", basin)
    """
    read = """
        one, other = map(worker.lookup, ["first", "second"])
        print(one == other, type(one) is type(other))
    """
    run(python, cluster.nodes[0], definition + textwrap.dedent(send))
    assert run(python, cluster.nodes[1], read) == "True True\n"
