# Bug 6202: a lookup never ends while its name is published again and again

**Found by.** A model that read the core and checked a record of it.

**How it shows.** A model publishes 24 MB of bytes and a handle each second. A viewer whose link takes 10 s for that calls `lookup`, which neither returns nor raises until the publishing stops.

**Cause.** `lookup` fetched the whole body, and only then took hold of the handles that it lists. A replaced edition stays for 4 s at most, so those had always been freed.

**Fix.** A lookup now uses the way that saves already had: it reads the start of the body, holds all that this lists, and then fetches the rest. So there is one way to read a published object, and not two.
Letting editions stay for longer would break the promise that memory is back in 15 s.

**Cost.** A lookup of an object of over 4 KiB that is on another host takes one more round trip.

**Test.** `test_a_lookup_ends_though_its_object_takes_longer_to_read_than_an_edition_lasts`, in `tests/names/test_published.py`.
