# Protocol 5: an extensible encoding

## Problem

Messages were in postcard, which is positional, and the handshake required equal versions. Each of the first four releases therefore locked out every installed app,
and several fixes were left out because they needed a field. Phones also parsed `cluster.toml` strictly, so a new key would have stopped them from following changes.

## Options

Bytes of one message, and the least time of 15 batches to encode and to decode it, in ns. Each figure is the median of three runs on one idle core.
The orders have three terms per transmission, `Progress` has five segments, and `Status` two offers.

| Message | Postcard | CBOR, numbered (chosen) | CBOR, named (serde) |
| --- | --- | --- | --- |
| `Order`, 1 transmission | 37 B, 132, 154 | 46 B, 179, 184 | 222 B, 623, 511 |
| `Order`, 10 transmissions | 154 B, 409, 418 | 164 B, 596, 461 | 933 B, 2,592, 2,358 |
| `Progress` | 30 B, 115, 114 | 46 B, 210, 188 | 267 B, 621, 470 |
| `Status` | 17 B, 90, 80 | 27 B, 146, 211 | 139 B, 444, 306 |
| `Assignment`, 600 entries | 25 kB, 34,000, 43,000 | 32 kB, 54,000, 49,000 | 114 kB, 239,000, 249,000 |

- **Named fields** need no annotations, but are 4 to 9 times as large as postcard; an order of 14 transmissions would not fit a datagram.
  Raft's messages use them anyway, because openraft's types have only serde implementations, and their bulk is byte strings.
- **Protocol Buffers** (prost) was not measured. It needs a second set of types, and conversions for every hash, ID and enum.
- **minicbor's derive** annotates the existing types. It adds 9 to 16 bytes to a frequent message, beside 26 to 35 of framing and encryption and the IP headers.
  An order's transmissions stay in postcard, inside a byte string, so an order costs 10 bytes more at any length. Frames are unchanged.

Heartbeats grow too. One that exceeds a datagram uses the connection, as before; by calculation, that now happens from about 55 planned cells per replica instead of 85.

## Decisions

- **Postcard stays for stored, hashed and token bytes.** `encode_message` had served all of these and the wire. Types that only travel have lost their serde
  implementations, so the compiler shows which ones are stored.
- **An unknown kind skips its message**, at any depth. That would have let one new stage block a phone's whole queue of reports, so lists of reports and of assignment entries skip only the element.
  Enums of values have a fallback instead, because a skipped refusal would leave the request waiting.
- **Signatures cover the bytes as sent.** An old phone passes a new grant to a new origin, so it must not drop a field. `Signed` keeps the received bytes only if
  its own encoding differs, and uses them only while they decode to the payload, so a modified payload cannot verify.
  Manifests keep their signed encoding, because stores hold those signatures. A later field of a manifest needs its own signature.
- **The first frame of the handshake keeps the form of version 1.** Releases up to 0.4.0 therefore get, and give, a typed rejection of the version. The range, the capabilities
  and the token follow in the same write, so the handshake still takes one round trip. An unknown rejection is retried, since it may be temporary.
- **The catalog's buckets are CBOR too**, and the phone stores them as received. Its file has format version 3, and the two earlier ones are converted.
- **A phone's configuration stays the text of `cluster.toml`**, read by a parser that skips unknown keys and schemes, and validates only the eight venue keys that phones use.
  A separate type would also let servers drop keys, but apps pass that file and `ClusterConfig` to the library today. So a server must keep sending today's required keys.

## Pitfalls

Reading minicbor's generated code showed two. With `#[cbor(flat)]`, which saves a byte, a kind without fields does not skip fields that it gains later.
And after an unknown kind inside an `Option` field, the decoder skips from where it stopped, not from the field's start. No message uses either.

A `Vec<u8>` is an array of integers unless it is marked as bytes; a test's message of 600,000 bytes exceeded a limit of 1 MiB in that way.

## Checked

Besides the byte vectors and the tests with a later schema, a tester's hand-written Python client was ported to this encoding. It gets an acceptance from a real replica, and fetches from a real origin with it.
