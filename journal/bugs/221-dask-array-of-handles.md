# Bug 221: an array of handles held nothing on its way through Dask

**How it showed.** An array of objects was published as a dataset, or returned by `client.run`. The values of its handles were freed.

**Found by.** A tester of the clients.

**Cause.** Dask has two families of serializers, and only "pickle" made an open ticket. Arrays, and every type with a `dask_serialize`, go by the family "dask".

**Fix.** Both families go through `held_on_the_way`. One that is called within the other leaves the ticket to the outer.

**Cost.** Such an array now takes one open ticket, as a list does. A dropped handle in it raises when it is sent, as in a list.

**Test.** `test_an_array_of_handles_holds_them_as_a_list_does` in `tests/with_dask/test_datasets_and_answers.py`.

**Attacked.** A tester reran the first case and Dask's tests, and read how headers and nested serializers pass the tickets on. That found nothing but [bug 323](323-dask-worker-dies-in-run.md).
