# Bug 106: a put fails while another thread holds the GIL, and idle threads stall the process

**How it showed.** A large put raised `NotSaved` while another thread held the GIL for 90 s. Beside 5,000 threads that waited in `recv`, each call took seconds.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Every waiting or copying thread took the GIL each 100 ms to look for signals, which only the main thread can have.

**Fix.** Only the main thread looks, and no thread does in the middle of a copy. That left a put on the main thread that waits for room, and one of `moorings.aio` whose loop is held up. So the node's deadline for a put
no longer runs until the worker has written its last byte.

**Cost.** Ctrl-C during a put's copy is answered when the copy has ended. A put that can't be saved raises `NotSaved` later, by the time that its copy took. A worker that is held up keeps its put's room on both hosts meanwhile.

**Test.** `test_a_threads_call_goes_on_while_another_thread_holds_the_gil` and the two after it in `tests/processes/test_interruptions.py`.

**The rest.** A backup has 16 turns for long pulls from one host, and 8 for short ones, and took one for each unwritten put in turn. So while a loop was held up with many such puts, another worker's put waited behind them:
1 s behind 40, and 15 s behind 240. Behind 480, with `expel_after=2`, it raised `NotSaved`.

Now a source ends its reply with `Stalled` once it has sent all that is written and the writer has added nothing for 250 ms (`transport/serve.rs`). The pull gives its turn and its connection back, and asks again from where it is,
at most 500 ms later. That time runs from the last write and not from the request, so each further question takes only a round trip. The cost is that a put which was held up may take 500 ms longer, and a new word in wire version 31.
`test_the_puts_of_a_loop_that_is_held_up_do_not_hold_up_another_workers` shows it, and `however_many_writers_have_stopped_none_keeps_a_turn_and_each_can_go_on` in `crates/transport` does for short puts and half-written ones.

**Attacked.** A second reader forced the case of the put that waits for room.
A tester held an event loop up for 40 s with 40 puts unwritten, once with a host killed meanwhile, and for less with a host drained. Every put was saved, and read back right from its backup. The drain ended.
That tester found the rest.
A tester held an event loop up with 30 to 400 unwritten puts of 1 to 40 MiB, aimed at two or three hosts. Other workers' puts and fetches took 0.1 s at most, where before the fix a put raised `NotSaved`. Writers were also stopped 135 times during 465 plain and aimed puts of up to 70 MiB, and their host was then killed: all 339 reads from other hosts were right. So were 40 stalled puts that ended while the direct way to one host was cut.
