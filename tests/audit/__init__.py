"""Records what clients send and get back while things fail, and judges that by the promises.

It was written from the users' pages alone, and shares nothing with `moorings check`.
"""
