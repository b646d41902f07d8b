# Two listeners, a UDP source address and `/dev/stderr` accused correct daemons

Date: 2027-01-09

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** Without faults, a daemon that listens on its own address and on loopback stalled. One that learns its address from a
connected UDP socket took itself for the leader. One that logs to `/dev/stderr` finalized nothing.

**Cause.** Bound sockets were kept by port alone. `connect` used the destination as the source address. `/dev/stderr` did not
exist, so `O_CREAT` made a regular file.

**Fix.** Sockets are kept by address and port, the source address follows the route, and the paths of descriptors open those
descriptors.

**Test.** `check_listeners_on_one_port`, `check_standard_stream_paths` and
`test_connected_datagram_socket_has_the_address_of_its_node` in `tests/native/test_kernel_calls.py`.
