# A wrong or malformed secrets file put a private key into the log

State: fixed

An independent model tester (API) started each server with another role's secrets file, and an origin with an unquoted
token. Standard error, which is the journal under systemd, had the whole line with the key or token.

## Cause

`ConfigError::Syntax` wrapped `toml::de::Error`, whose `Display` quotes the source line and whose `Debug` holds the whole file.

The same mistake had other cases:

- `--config secrets/coordinator.toml` printed the key too, so treating only the loaders of secret files would not do.
- serde's own message quotes a value of the wrong type, and an unknown key.
- rustls prints a malformed `BEGIN` line as a list of bytes. If a private key has lost its line breaks, that is the whole key.
- By reading: rcgen's PEM errors for the authority's key, and the phone console's answer to a malformed command with a token.

## Fix

No TOML error quotes its line. It names the line, the column and the key, and `redact_secrets` replaces each run of 16 or more
base64 or hexadecimal digits in the library's message. rustls's PEM errors are mapped to fixed texts.

Cost: an error in `cluster.toml` no longer shows the line itself.

## Test

`crates/xorcast-net/tests/secret_errors.rs` gives six secret files, each in eight forms, to the four loaders. Its three tests failed
before the fix. The rcgen and console cases have no test.
