# Bug 3232: formats changed, and the wire version did not

**Found by.** A model that read the redesigns. It was K13 of the known list.

**How it showed.** Nodes of 9c0b9a6e and cf8c3f30 accepted each other, and the joiner never got ready.

**Cause.** Only a line in `CONTRIBUTING.md` tied the version to the formats.

**Fix.** The version is 38. A test digests the declaration of every type that is serialised, and compares that with what is recorded for the present version.
A sample of each message was the other choice. It would miss a new field in a variant that has no sample, and many of the types are private. The digest objects to a renamed field too, which is needless but safe. It does not see a format that is written by hand, or a new meaning of old bytes.

**Test.** `tests/networks/test_formats.py`.

It gives different digests for 9c0b9a6e and cf8c3f30, which both say 37, and so would have refused the second.
