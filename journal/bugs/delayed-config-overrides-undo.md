# An interrupted `config set` overrode the command that undid it

State: fixed

An independent model tester (operator tools) interrupted a mistyped `config set` while a server was down, and set the old value again. That command
succeeded, and the first change committed 2 s later.

The second command changed nothing, so neither it nor the replica wrote anything, and the configuration had no write revision. The command now always
sends its result, the replica commits an unchanged configuration too, and the delayed change gets a 503.

Cost: one commit for a command that changes nothing.

The test is `repeated_writes::delayed_configuration_does_not_override_a_command_that_keeps_the_settings`.
