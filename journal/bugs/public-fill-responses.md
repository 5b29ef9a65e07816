# A shared cache could serve fills without a token

State: fixed

Found by a model's audit of the manual. A fill needs a phone's token, but its response had `Cache-Control: public`, which permits a shared cache to
answer anybody with it, a revoked phone too. Only a proxy with the origins' certificate sees the responses, and none was run.

**Fix.** The header says `private`. No other response of the product is cacheable.

**Cost.** A proxy that checks tokens must be configured to cache fills despite the header.

**Test.** `delivery::fill_response_is_immutable_and_equal_at_every_origin` in crates/xorcast-origin, which used to expect `public`.
