# An idle phone and a running fill followed a network change late

State: fixed

Found by reading. An idle phone reconnected after up to 5 s instead of the documented 0.5 s, and a fill waited 30 s on its dead connection.

## Cause

The route was polled every 5 s without an open request, and the fill did not observe its changes.

## Fix

The route is always polled every 0.5 s. At a change, the fill repeats its transfer on a new connection, and ends a backoff after an origin's error.

## Cost

An idle phone wakes ten times as often for the route.

## Test

`phone::network_change::each_change_of_the_route_is_found_without_an_open_request` and
`phone::fill_changes::running_fill_abandons_its_connection_when_the_phone_reconnects`.
