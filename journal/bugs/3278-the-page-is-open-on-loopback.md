# Bug 3278: any user of a host can read the page on loopback

**Found by.** A model that listed what the project's own records admit.

**How it shows.** A process of another user asks for `/metrics`, with no token, and is served. The page on security admits it.

**Cause.** The token is demanded only beyond loopback.

**Fix.** The kernel lists the user of the visitor's socket. The node's own user and root need no token on loopback, and an ssh tunnel's socket is of the user who logged in. Anyone else needs the token, which those two can read at `/token`.
Demanding it of everyone would have broken every tunnel. This breaks a scraper that runs as another user, and the changelog says so.

**Test.** `test_another_user_cannot_read_the_page_on_loopback`, in `tests/networks/test_security.py`.
