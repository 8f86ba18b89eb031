# Bug 5021: a name's second address is never tried

**Found by** a model that tried the settings of real sites.

**How it showed.** Each host's name had two addresses, and a firewall dropped new connections to the first. The nodes never met. With a firewall that rejects, they did.

**Cause.** A dial tried the addresses in turn, and spent its whole time on the first.

**Fix.** Each address is tried alone for 100 ms, and then beside the next. The first to connect wins. Every connection between nodes is made there, in `transport/socket.rs`.

The winner is not remembered. That would save each new connection its 100 ms, but one lost packet would then move a host to its slower network for good, and connections are pooled anyway.

**Test.** `test_a_name_whose_first_address_drops_packets_is_reached_at_its_second` in `tests/networks/test_kernels_and_networks.py`.
