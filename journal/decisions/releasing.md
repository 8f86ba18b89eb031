---
topic: Knowing that it works
summary: "A wheel with no container, nodes of different versions, and the site."
---

# Releasing

## The wheel

`pip install .` needed Rust and some minutes. Many clusters run RHEL 8, with glibc 2.28, and a wheel that is linked on Debian 12 asks for a newer one.

| option | why, or why not |
| --- | --- |
| cibuildwheel, in a manylinux container | The usual way, but it needs a container engine. The tests' machine has none, so the wheel that is tested would not be the one that is published. |
| maturin | Not tried. Our wheel has both an extension and a program, which setuptools-rust already builds. |
| **Zig as C compiler and linker, then auditwheel** | Chosen. All of it installs with pip, and needs no root. |

The wheel is 8.8 MB. It is built from the source archive, so a file that is missing there fails the build. From cold that took 3 min 47 s, and 14 minutes of
CPU, on a busy machine. Its glibc is checked by auditwheel's reading of the symbols; only the workflow would run it on 2.28. Zig compiles jemalloc and aws-lc, where
`make build` uses the system's compiler, and all published figures are of `make build`. Three alternating runs of an encrypted exchange on the busy machine could not tell them apart:
1.9 to 2.2 ms against 1.9 to 2.0 at 1 MB, and 29 to 65 against 33 to 69 at 64 MB.

`ring` was linked beside aws-lc, for the registry's HMAC and for TLS to etcd. aws-lc has the same interface, so removing it changed five lines, and `deny.toml` keeps it out.
`cargo deny` checks licences, bans and sources in `make test`. Advisories need the network, so they are left to the workflow, and have not been checked yet.

The crates' licences ask for their notices to go with any binary, and the first wheel had none. `scripts/licence-notices` gathers them in 50 lines, from what `cargo tree` says is linked:
358 KB of text. cargo-about was not tried, since it would be one more tool to compile. A first version looked only for files named like `LICENSE`, and missed a crate that has a folder of them, so now a crate
with no notice fails the build. A `pip install .` from a checkout has none, as nothing is then passed on.

## What the wheel leaves out

The benchmark and the checker were over two thirds of the Python package, and the daemon linked the benchmark's native workers. They are now two packages, since neither imports the other,
and a program, `moorings-bench`. The commands look for an installed package, then in the checkout that `moorings` lies in or that pip installed it from. They don't look in the
current directory, which would run whatever code happened to be there.

## Different versions

Both handshakes already had a version, and we took the matter for closed. It was not:

- **A node joins through the registry, before it shakes any hand.** One of another version could become a member, renew its lease and so never be expelled, and
  send no report, which every barrier waits for. Now the view's record starts with the version, and a node that has yet to join exits on finding another.
  A separate key would have needed its own rules for an emptied registry and for `moorings restore`; the view has them already.
- **`LocalCluster` took a refusal for "not ready yet",** and asked again for 120 s, for each cluster. That fits a run of the tests that once hung for ten minutes on a stale
  command. It now passes the refusal on at once, with the command's path. A real 0.1 command gave `KeyError: 'secret_file'` instead, so a node now also says its release when it is ready.

A real 0.1 node that was pointed at a 0.2 registry logged that it can't read the view, and did not join.

## The words

Private words went for the field's, or for plain ones. Older pages here keep them.

| was | is |
| --- | --- |
| clerk, door | call handler, listener |
| grip, books | hold kind, list update |
| errand, petition | transaction, change request |
| deputy | supervisor |
| the store's ledger | space map |
| three types called `Claim` | `RoomRequest`, `Greeting`, `ArenaLock`; a claim is now only of a worker's name |

Then a reader who had seen nothing but the glossary explained three files, drawn by one run of `shuf`: `python/src/lib.rs`, `registry/src/sealed.rs` and `daemon/src/registry.rs`.
They got the purpose and the invariant of each right, and what is safe to touch. But they listed 45 places where they had to guess, or could not.

| what stopped them | example | what we did |
| --- | --- | --- |
| Words too common for us to notice. This was the largest kind. | secret, cluster, beat, meta, protocol, restore, join | Added them to the glossary. |
| A word of the glossary in its everyday sense. | "a holder of the secret", a record's "value", "unfit to join", `own` | Reworded or renamed. |
| Comments cut too short. | "Has the view." read as a boolean; "is the likely cause", of what? | Wrote them out, and four more like the first in other files. |
| Two words in one row of the glossary. | "arena, store" was taken for synonyms. | One row each. |
| Traps that no comment named. | Removing forgeries in the wrong scope removes good records. What looks like a cache also decides which errors are fatal. | Said so. |

We had expected invented words to be the trouble. They hardly were: what is missing is what the authors no longer see. *Seal*, *trial*, *join* and *address* still have two senses, and the glossary says so.
The three files were of 220, none of them in the protocol, and the trial was not repeated. So expect as many guesses in the others.

## How large the protocol is

It was meant to shrink below 7,800 lines, and grew. These are the lines of `crates/protocol/src`:

| | all | without the tests in them | without comments and blank lines too |
| --- | --- | --- | --- |
| `84e6679` | 7,808 | 7,693 | 5,963 |
| `dc30967` | 9,772 | 8,950 | 6,838 |
| the same, with `crates/types`, which was split off | 10,354 | 9,462 | 7,208 |

Witnesses, gaps, lineage and guessed fetches went. Early repair, aimed puts, published names, following a sender and more than two copies came. To look for dead code, we marked every public function,
field and variant as deprecated in a copy, and counted the compiler's warnings for each. In the protocol none was unused, and three functions serve only the checks. Elsewhere three serve only tests.
So making it smaller means removing a feature.

## The site

The pages link to each other, to the journal and to code by relative paths, and must go on working in a checkout. So no page moved: a hook of 35 lines gives MkDocs the
repository's layout, and `mkdocs.yml` sorts the pages into four parts. The reference is read from the stubs and docstrings without importing the package, so the site builds in 3 s with no Rust.

A browser showed what the strict build did not: code cut off at 80 columns, flags broken after their first hyphen, and attributes missing for want of a docstring.
The theme's makers support it only until May 2027, so its version is pinned. The pages are plain Markdown, and only the hook and `docs/reference.md` are tied to MkDocs.
