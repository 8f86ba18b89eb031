# Bug 3130: the guide's room for a plan leaves out `--copies`

**Found by** a model that read the guide.

**How it showed.** The guide said that a host needs room for what its ranks give and take in two runs. That is so with two copies. With three, each part has another copy on a third host.

**Cause.** The sentence was written for the default.

**Fix.** The guide counts each further copy. No placement could do without that room.

**Test.** None: only the text changed.
