# `config advertise --public` removed `direct`

State: fixed

A model tester omitted `--venue`, which the manual says gives its default. The command committed an empty list, so phones never dialed the servers' own addresses.

**Cause and fix.** The option had no default. It is now `direct`. A venue whose phones must only use the load balancer passes that as `--venue`.

**Test.** `phone_configuration::omitted_list_of_venue_addresses_is_direct`.
