//! An error about a file names the line and the key, and contains no part of a secret.

use std::fs;

use xorcast_cluster::{ClusterSetup, CoordinatorSecrets, OriginSecrets, RadioSecrets, SecretFile, Topology};
use xorcast_config::ClusterConfig;
use xorcast_net::{ConfigFile, TlsIdentity, build_server_tls};
use xorcast_proto::VenueParameters;

const FRAGMENT_BYTES: usize = 20;

fn generate_setup() -> ClusterSetup {
    let venue = VenueParameters::reference(50);
    let topology = Topology::allocate_loopback(1, 1, venue.cell_count).unwrap();
    ClusterSetup::generate(venue, topology).unwrap()
}

/// Checks every fragment of the keys, tokens and PEM lines in `file_text`, as text and as a list of bytes.
fn assert_no_secret(message: &str, file_text: &str) {
    let words = file_text.split(|character: char| character.is_whitespace() || character == '"');
    for word in words.filter(|word| !word.contains("-----")) {
        for fragment in word.as_bytes().windows(FRAGMENT_BYTES) {
            assert!(!message.contains(str::from_utf8(fragment).unwrap()), "{message}");
            assert!(!message.contains(format!("{fragment:?}").trim_matches(['[', ']'])), "{message}");
        }
    }
}

#[test]
fn swapped_or_malformed_file_reveals_no_secret() {
    let (setup, directory) = (generate_setup(), tempfile::tempdir().unwrap());
    let config_path = setup.write_directory(directory.path()).unwrap();
    let path = directory.path().join("edited.toml");
    let edits: [fn(&str) -> String; _] = [
        str::to_owned,
        |text| text.replace('"', ""),
        |text| text.replace("\"\n", "\n"),
        |text| text.replace(" = ", " "),
        |text| text.replace("signing_key =", "tls =").replace("[tls]", "[other]"),
        |text| text.replace("signing_key =", "revision ="),
        |text| text.replace("signing_key = ", "").replacen("\"\n", "\" = 1\n", 1),
        |text| text.replace('\n', " "),
    ];
    for file in SecretFile::ALL {
        let text = fs::read_to_string(file.get_path(&config_path)).unwrap();
        for edit in edits {
            fs::write(&path, edit(&text)).unwrap();
            let errors = [
                ClusterConfig::load(&path).err(),
                CoordinatorSecrets::load(&path, &setup.config).err(),
                OriginSecrets::load(&path, &setup.config).err(),
                RadioSecrets::load(&path).err(),
            ];
            assert!(errors.iter().flatten().count() >= 3);
            errors.iter().flatten().for_each(|error| assert_no_secret(&format!("{error} {error:?}"), &text));
        }
    }
    assert!(ClusterSetup::load(&config_path).is_ok());
}

#[test]
fn syntax_error_names_the_line_and_the_key() {
    let (setup, directory) = (generate_setup(), tempfile::tempdir().unwrap());
    let path = SecretFile::Origin.get_path(&setup.write_directory(directory.path()).unwrap());
    let token = setup.origin.token.as_str();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&format!("\"{token}\""), token)).unwrap();
    let message = OriginSecrets::load(&path, &setup.config).err().unwrap().to_string();
    assert!(message.contains("origin.toml: line 2, column 9, key `token`: string values must be quoted"), "{message}");
}

#[test]
fn private_key_without_line_breaks_is_not_printed() {
    let identity = generate_setup().origin.tls;
    for text in [identity.private_key.replace('\n', " ") + "x", identity.private_key.replace('\n', "")] {
        let swapped = TlsIdentity { certificate: text.clone(), ..identity.clone() };
        for damaged in [TlsIdentity { private_key: text, ..identity.clone() }, swapped] {
            assert_no_secret(&build_server_tls(&damaged, None).unwrap_err().to_string(), &identity.private_key);
        }
    }
}
