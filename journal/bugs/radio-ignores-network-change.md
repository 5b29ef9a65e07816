# The bus radio stayed dead after a network change

State: fixed

An independent model tester (clients) changed a phone's address. The replicas and the origin were reconnected after 0.5 s, but the radio's socket stayed on the
old address for 12 to 22 s, while the phone reported a radio.

## Cause

The radio's task did not observe network changes.

## Fix

It opens a new connection to the bus at each change. The multicast back end polls its interface itself.

## Cost

`update_credentials` also reconnects the radio.

## Test

`phone::fill_changes::radio_abandons_its_connection_when_the_phone_reconnects`.
