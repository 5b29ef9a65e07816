# A fast link was never measured on real sockets, which made requests for uncached clips late

State: fixed. It was never released.

A real cell of `crowd` with unlimited links had two late requests, and the simulator none. Both had got nearly all of their bytes from the origin, at a fifth of its idle cap.
A venue with one request for an uncached clip showed the same: 20.6 s with one origin and 22.8 s with two, against 8.1 s with 0.4.0.

**Cause.** The client discarded the bytes of a response's first read, whose time is unknown, unless that read completed the response. But the reader takes only 512 bytes out of TLS before it knows the length,
while TLS has already read the whole response from the socket. So a fast link gave no sample, and kept the [window of an unmeasured link](../links.md): 8 pieces per round trip.
Shaped links deliver a response in several reads, and the simulator has no socket, so neither showed it.

**Wrong guesses.** That the origins' shares were stuck, because the other origin sent nothing; one origin was late too. That the emulated round trip distorted the times.

**Fix.** Only reads that find new bytes on the socket count. That request now takes 8.1 s with one origin, and 9.0 s with two.

**Test.** `response_that_arrives_in_one_socket_read_measures_the_link` (xorcast-origin).
