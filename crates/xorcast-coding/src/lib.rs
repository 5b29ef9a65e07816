//! Reed-Solomon stripes, XOR, hashes and signatures.
