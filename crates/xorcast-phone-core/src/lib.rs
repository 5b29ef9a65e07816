//! Phone logic without I/O: requests, consent, sending and decoding.
