# The manual promised a repeated write its first response

State: fixed

An independent model tester (clients) repeated an update with its `Idempotency-Key` after later writes. It took effect once, but the response had the later
title, and after a purge of the version it was 409.

## Cause

The state keeps 20 bytes per write, and rebuilds the response from the catalog. The sentence in the manual, which no release has had, claimed more.

## Fix

The manual now says what the response has, and lists the 409, whose message says that an earlier attempt has taken effect. The behaviour is unchanged: 65,536
responses of up to 10,000 clips each cannot fit a replica's memory.

## Test

None is new. The tester's script still exits with 1.
