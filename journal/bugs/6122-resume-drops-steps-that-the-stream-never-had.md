# Bug 6122: `resume` drops steps that the stream never had

**Found by.** A model that used Moorings as an ocean group would.

**How it showed.** Two members of an ensemble fed one queue with `resume=True`. The slower lost nearly all its samples, with no error.

**Cause.** `resume` skipped whatever was not above the stream's highest step of the moment.

**Fix.** It skips only up to the highest step when that writer opened. Any other low step is refused, and the guide says that a stream has one series of steps. The model checker's judge now objects to any other skip.

**Cost.** A model that rolls back within one process must open its writer again. A successor with no name is refused, and no longer skipped, if its predecessor's last item lands after it has opened.

**Tests.** `test_a_writer_that_resumes_skips_only_what_the_stream_had_when_it_opened`, `test_a_team_that_resumes_skips_only_what_the_stream_had_when_it_opened`, in `tests/streams/test_nothing_is_dropped.py`.
