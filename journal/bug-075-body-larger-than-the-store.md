# Bug 75: a body that was larger than its receiver's store stopped all its mail, with no error

**How it showed.** A message of 40 MB to a host with 32 MiB never arrived, nor anything after it from that sender, not even word that the sender had left. Other senders then blocked too.

**Cause.** The receiver's node waited for room for the body, for ever, and held back all that followed.

**Fix.** The node passes such a message on without its body and its handles, and lets the sender free them. The `recv` that would have returned it raises `StoreFull`, names the sender and the cause, and discards it. Order and tags work as usual.

**Cost.** That message is lost, and only its receiver is told.
What remains: a message whose many carried values together outgrow the store still waits for room, as does one carried value that is larger than the store, which takes a `--carry-limit` that high.

**Test.** `test_a_body_that_its_receivers_store_cannot_take_is_an_error_in_its_place`.
