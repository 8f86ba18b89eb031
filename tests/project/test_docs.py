"""The samples and links of the documents, the guides as a reader follows them, and the demo.

A page's ```python blocks are joined, in order, into one script. It runs in an empty directory, with
MOORINGS_NODE naming a node of a new cluster of three hosts, and must exit with 0. A comment on the
line before a block takes it out of that script:

    <!-- test: alone -->                 it is a script of its own
    <!-- test: launch mpirun -n 2 -->    the same, run as `mpirun -n 2 python script.py`
    <!-- test: fragment -->              it can't run by itself, so only its syntax is checked

A script keeps the line numbers of its page, so a traceback points into the page.
"""

import ast
import base64
import contextlib
import inspect
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import textwrap
import zlib
from typing import NamedTuple
from xml.etree import ElementTree

import numpy as np
import pytest

import moorings
from moorings.demo import model, picture, strip
from support import MOORINGS, ROOT, await_empty, leave_out
from support.toolchain import need

SECONDS = 120
BLOCK = re.compile(
    r"^(?: *<!-- test: (?P<marker>[^\n]*?) -->\s*\n)? *```python\n(?P<code>.*?)^ *```",
    re.MULTILINE | re.DOTALL,
)


class Sample(NamedTuple):
    name: str
    marker: str
    source: str


def samples(page, text):
    joined = ""
    for block in BLOCK.finditer(text):
        line, code = text.count("\n", 0, block.start("code")), textwrap.dedent(block["code"])
        if block["marker"]:
            yield Sample(f"{page}:{line}", block["marker"], "\n" * line + code)
        else:
            joined += "\n" * (line - joined.count("\n")) + code
    if joined:
        yield Sample(page, "alone", joined)


def all_samples():
    for page in [*ROOT.glob("README.md"), *sorted(ROOT.glob("docs/**/*.md"))]:
        yield from samples(str(page.relative_to(ROOT)), page.read_text(encoding="utf-8"))


def run(sample, start, directory, python=sys.executable):
    kind, *launcher = shlex.split(sample.marker)
    assert kind in ("alone", "launch", "fragment"), f"no test marker is called {kind!r}"
    ast.parse(sample.source, sample.name)
    if kind == "fragment":
        return
    path = os.pathsep.join((str(MOORINGS.parent), os.environ["PATH"]))
    if launcher and not shutil.which(launcher[0], path=path):
        leave_out(f"needs {launcher[0]}")
    (directory / "script.py").write_text(sample.source, encoding="utf-8")
    environment = os.environ | {
        "PATH": path,
        "MOORINGS_NODE": start(3).nodes[0].address,
        # Otherwise Open MPI refuses to run in a container, or on a small machine.
        "OMPI_ALLOW_RUN_AS_ROOT": "1",
        "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
        "OMPI_MCA_rmaps_base_oversubscribe": "1",
        "PRTE_MCA_rmaps_default_mapping_policy": ":oversubscribe",
    }
    words = [*launcher, python, "script.py"]
    with subprocess.Popen(words, cwd=directory, env=environment, process_group=0) as process:
        try:
            assert process.wait(SECONDS) == 0, f"the sample in {sample.name} failed"
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.parametrize("sample", list(all_samples()), ids=lambda sample: sample.name)
def test_sample(sample, start, tmp_path, python):
    run(sample, start, tmp_path, python)


def test_the_first_samples_can_be_pasted_at_pythons_prompt(cluster, python):
    """There a blank line ends a block, and nothing else does."""
    page = (ROOT / "docs/guide/start.md").read_text(encoding="utf-8")
    pasted = "".join(block["code"] + "\n" for block in BLOCK.finditer(page))
    environment = os.environ | {"MOORINGS_NODE": cluster.nodes[0].address}
    options = {"capture_output": True, "text": True, "timeout": SECONDS}
    done = subprocess.run([python, "-iq"], input=pasted, env=environment, **options)
    assert set(done.stderr.split()) == {">>>", "..."}, done.stderr
    assert done.stdout == "(720, 1440) float64 8294400\n999999.0\n"


def test_the_guides_work_queue_keeps_an_item_that_has_had_too_many_attempts(a, b):
    blocks = BLOCK.finditer((ROOT / "docs/guide/streams.md").read_text())
    (sample,) = [block["code"] for block in blocks if "item.attempt" in block["code"]]
    with a.writer("samples", keep=1000, cursors=["train"], end=False) as out:
        out.append(a.put(np.arange(42)))
    with b.reader("samples", cursor="train") as reader:
        for _ in range(3):
            reader.read(timeout=SECONDS).give_back()
    exec(sample, {"model": a, "analysis": b, "np": np})
    kept = b.reader("set-aside", cursor="review").read(timeout=SECONDS)
    assert len(kept.body.fetch()) == 42


def test_a_wrong_sample_is_caught_at_its_line(start, tmp_path, capfd):
    page = "```python\nx = 1\n```\n<!-- test: fragment -->\n```python\nx = y\n```\n"
    fragment, script = samples("page.md", page + "```python\nassert x == 2\n```\n")
    run(fragment, start, tmp_path)
    with pytest.raises(AssertionError, match="page.md failed"):
        run(script, start, tmp_path)
    assert "line 9" in capfd.readouterr().err


def prose(page):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text(encoding="utf-8"))


def anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_every_relative_link_resolves():
    folders = [path for path in ROOT.glob("[!.]*/") if path.name not in ("build", "target")]
    pages = [*ROOT.glob("*.md"), *(page for folder in folders for page in folder.rglob("*.md"))]
    links = [(page, to) for page in pages for to in re.findall(r"\]\(([^):]+)\)", prose(page))]

    def resolves(page, link):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        return target.exists() and (not anchor or anchor in anchors(target))

    assert len(links) > 100
    broken = [f"{page.relative_to(ROOT)}: {to}" for page, to in links if not resolves(page, to)]
    assert not broken, "\n".join(broken)


def as_documented(name, thing):
    """A name, with its parameters if it has any, as the reference must give it."""
    if not inspect.isroutine(thing):
        return name
    signature = inspect.signature(thing)
    bare = [p.replace(annotation=p.empty) for p in signature.parameters.values()]
    parameters = str(inspect.Signature(bare)).replace("<class 'float'>", "float")
    return name + re.sub(r"Ellipsis|<object object at \w+>", "...", parameters)


def test_the_reference_has_every_public_name_and_no_other(cluster, a):
    a.send(a, None)
    team, writer = moorings.Team(a, [a.id]), a.writer("items", cursors=["c"])
    writer.append(None)
    reader = a.reader("items", cursor="c")
    examples = {
        "worker": a,
        "handle": a.put(b""),
        "draft": a.create(1),
        "message": a.recv(timeout=10),
        "writer": writer,
        "reader": reader,
        "item": reader.read(),
        "team": team,
        "g": team.put_global(np.ones(1), 0, 1),
        "plan": team.plan(0, 1, np.s_[:]),
        "block_plan": team.plan_blocks([np.s_[:]], [np.s_[:]], shape=1),
        "team_writer": team.writer("steps", when_full="drop"),
        "cluster": cluster,
        "node": cluster.nodes[0],
    }
    public = {as_documented(name, getattr(moorings, name)) for name in moorings.__all__}
    for word, example in examples.items():
        names = (name for name in dir(example) if not name.startswith("_"))
        public |= {as_documented(f"{word}.{name}", getattr(example, name)) for name in names}
    public = {re.sub(r"^team\.join", "Team.join", code) for code in public}
    documented = set(re.findall(r"`([^`\n]+)`", prose(ROOT / "docs/reference/api.md")))
    assert not public - documented
    assert not {code for code in documented - public if code.partition(".")[0] in examples}


def code_in(page):
    text = (ROOT / "docs/reference" / page).read_text(encoding="utf-8")
    return "".join(re.findall(r"(?ms)^```\w+\n(.*?)^```", text))


def fortran_in(name):
    """A source file of the bindings, with all that it includes."""
    text = (ROOT / "bindings/fortran" / name).read_text()
    return re.sub(r'include "(.*)"', lambda line: fortran_in(line[1]), text)


def statements(fortran):
    return re.sub(r"&\s+", "", re.sub(r" *!.*", "", fortran))


def procedures(fortran, common=""):
    """Each procedure's arguments, in order, as (name, type and attributes, dimensions)."""
    parts = re.split(r"(?:subroutine|function) (\w+)\((.*?)\)", statements(fortran))
    found = {}
    for name, arguments, body in zip(parts[1::3], parts[2::3], parts[3::3], strict=True):
        declared = {}
        for attributes, names in re.findall(r"(?m)^ *(.*) :: (.*)", body + common):
            for each, shape in re.findall(r"(\w+)(\(.*?\))?", names):
                declared.setdefault(each, (each, attributes.replace(", target", ""), shape))
        found[name] = [declared.get(each) for each in re.findall(r"\w+", arguments)]
    return found


def test_the_fortran_reference_declares_every_call_as_the_modules_do():
    """A generic call must match one of its forms."""
    source = statements(fortran_in("moorings.f90") + fortran_in("moorings_mpi.f90"))
    public = re.findall(r"\w+", " ".join(re.findall(r"(?m)^ *public :: (.*)", source)))
    generics = dict(re.findall(r"interface (\w+)\s+module procedure (.*)", source))
    real, page = procedures(source), code_in("fortran.md")
    documented = procedures(page, common=page.partition("subroutine")[0])
    assert set(documented) == set(public)
    for name, arguments in documented.items():
        assert arguments in [real[form] for form in generics.get(name, name).split(", ")], name


def test_the_c_reference_declares_every_function_and_struct_as_the_header_does():
    def declarations(c):
        c = re.sub(r"(?m)//.*|^#.*", "", c)
        found = re.findall(r"typedef struct {[^}]*} \w+;|[\w *]+\([^)]*\);", c)
        return {" ".join(each.split()) for each in found}

    header = declarations((ROOT / "crates/c/include/moorings.h").read_text())
    assert declarations(code_in("c.md")) == {each for each in header if "_id_length" not in each}


def test_the_known_issues_are_the_bugs_whose_tests_are_expected_to_fail():
    python = "".join(file.read_text() for file in ROOT.glob("tests/*/*.py"))
    files = [*ROOT.glob("crates/*/tests/**/*.rs"), *ROOT.glob("testing/*/tests/**/*.rs")]
    rust = "".join(file.read_text() for file in files)
    marked = re.findall(r'xfail\([^)]*reason="bug (\d+)"', python)
    marked += re.findall(r"/// .*[Bb]ug (\d+).*\n(?:///.*\n)*#\[test]\n#\[should_panic", rust)
    page = (ROOT / "docs/reference/known-issues.md").read_text()
    listed = re.findall(r"(?m)^\| \[(\d+)]\(\.\./\.\./journal/bugs/", page)
    assert set(listed) == set(marked)


# Follows the guides that need compilers or mpirun, as a reader would.
#
# A block whose first line is a comment that names a file is saved as that file. A `sh` block is
# run, and its output must end with the `text` block that comes next.

TOOLS = {
    "c-and-fortran.md": ["cc", "cmake", "gfortran", "pkg-config"],
    "global-arrays.md": ["gfortran", "mpifort", "mpirun", "pkg-config"],
    "mpi.md": ["gfortran", "mpifort", "mpirun", "pkg-config"],
}


@pytest.mark.parametrize("page", TOOLS)
def test_guide(page, tools, cluster, a, tmp_path):
    need(*TOOLS[page])
    text = (ROOT / "docs/guide" / page).read_text(encoding="utf-8")
    outputs = []
    for language, code in re.findall(r"^```(\w+)\n(.*?)^```", text, re.MULTILINE | re.DOTALL):
        if language == "sh":
            outputs.append(tools.run("bash", "-ec", code, node=cluster.nodes[1], cwd=tmp_path))
        elif language == "text":
            assert outputs[-1].endswith(code)
        else:
            (tmp_path / re.match(r"(?:#|//|!) (\S+)\n", code)[1]).write_text(code)
    assert outputs
    await_empty(a)


# `moorings demo`, and the ocean model in it.


def test_the_demo_matches_the_serial_run_draws_it_and_frees_everything(tmp_path):
    said = subprocess.check_output([MOORINGS, "demo"], cwd=tmp_path, text=True, timeout=280)
    assert "bit for bit" in said
    assert len(re.findall(r"^day .* identical", said, re.MULTILINE)) == 7
    before, after = re.findall(r"(\d+) values +([\d.]+) MB", said)[-2:]
    assert int(before[0]) >= 7 * strip.REPORTS_A_DAY * 6 and after == ("0", "0.0")

    image = ElementTree.parse(tmp_path / "moorings-demo.svg").find(".//{*}image")
    png = base64.b64decode(image.get("href").partition(",")[2])
    pixels = zlib.decompressobj().decompress(png.partition(b"IDAT")[2])
    assert len(pixels) == (picture.WIDTH + 1) * picture.HEIGHT
    assert len(set(pixels)) > picture.SHADES


def test_the_model_keeps_its_water():
    geography = model.geography()
    geography[:, 2] = 0  # The sponge.
    first = model.first_state(geography)
    later = model.advance(first, geography, 200)
    assert np.abs(later[:, 0] - first[:, 0]).max() > 5
    assert abs(later[:, 0].mean(dtype=float) - first[:, 0].mean(dtype=float)) < 1e-4


def test_an_open_channel_stays_in_geostrophic_balance():
    geography = model.geography()
    geography[:, :3] = 0
    geography[:, 0, 1:] = geography[:, 1, 2:] = 1
    first = model.first_state(geography)
    later = model.advance(first, geography, 50)
    # Out of balance, v would reach f * u * t = 0.135 m/s.
    assert np.abs(later[:, 2, 40:-40]).max() < 1e-3
