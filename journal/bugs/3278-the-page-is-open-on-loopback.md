# Bug 3278: any user of a host can read the page on loopback

**Found by.** A model that listed what the project's own records admit.

**How it shows.** A process of another user asks for `/metrics`, with no token, and is served. The page on security admits it.

**Cause.** The token is demanded only beyond loopback.

**Given up.** Demanding it there would break every scraper and tunnel that follows the released manual. No promise says that the page is private on loopback, it is off by default, and it shows no value.

**Test.** `test_another_user_cannot_read_the_page_on_loopback`, in `tests/operations/test_other_users.py`, is expected to fail.
