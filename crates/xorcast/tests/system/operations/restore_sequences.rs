//! Seeded sequences of writes, backups, restores, moves, and old and empty directories.
//!
//! After every step, all replicas list the same files, and those of a model that loses only what a restore abandons.
//! `XORCAST_RESTORE_SEEDS=FIRST..END` replaces the seeds.

use std::collections::BTreeSet;

use super::restores::run_restore_script;

const STEP_COUNT: usize = 14;
const DEFAULT_SEEDS: &str = "1..4";

const FUNCTIONS: &str = r#"
    : > identifiers.txt
    check_cluster() {
        check_catalogs "$@"
        grep -Po '"clip_id":"\K[^"]+|"(content|version)":\K[0-9]+|"clip_hash":"\K[^"]+' catalog-0.json | xargs -rn 4 >> identifiers.txt
    }
    # No content ID, and no version number of a clip, has named two files.
    check_identifiers() {
        sort -u identifiers.txt | cut -d ' ' -f 3 | sort | uniq -d | diff - /dev/null
        sort -u identifiers.txt | cut -d ' ' -f 1,2 | sort | uniq -d | diff - /dev/null
    }
    # The copy keeps the restore's revision from the servers.
    restore_one_replica() {
        cp hosts/coordinator-$1/{cluster,restored}.toml
        xorcast restore $2 --accept-data-loss --config hosts/coordinator-$1/restored.toml --data-directory $(get_directory $1)
    }
    discard_restore() {
        wait_for_status "replica $1 has a restored data directory, but replica . has other state"
        kill_replicas $1; rm -r $(get_directory $1); start_replicas $1
    }
    revoke_token() {
        xorcast token issue viewer > $1.token; xorcast token revoke --file $1.token; revoked_names+=($1)
    }
    check_revocations() {
        for name in ${revoked_names[@]}; do expect_error 'has been revoked' xorcast clip list --token-file $name.token; done
    }
"#;

/// Writes a script, and follows what the cluster must list.
struct Model {
    random: fastrand::Rng,
    script: String,
    clip_ids: BTreeSet<String>,
    /// The name and the clips of each backup.
    backups: Vec<(String, BTreeSet<String>)>,
    /// For each replica, the paths of its earlier directories.
    old_directories: [Vec<String>; 3],
}

impl Model {
    fn add_line(&mut self, line: &str) {
        self.script += &format!("{line}\n");
    }

    fn add_step(&mut self, step: usize) {
        self.add_write(step);
        let replica = self.random.usize(..3);
        match self.random.usize(..10) {
            0 | 1 => self.add_backup(step),
            2 | 3 => self.add_restore(step, replica),
            4 => self.add_line(&format!("move_server coordinator {replica} 127.0.0.{}", 2 + step)),
            5 => self.add_line(&format!("move_server origin {} 127.0.0.{}", replica % 2, 2 + step)),
            _ => self.add_replacement(step, replica),
        }
        let clip_ids = Vec::from_iter(self.clip_ids.iter().map(String::as_str)).join(" ");
        self.add_line(&format!("check_cluster {clip_ids}; check_revocations"));
    }

    fn add_write(&mut self, step: usize) {
        let clip_id = format!("clip-{}", self.random.usize(..5));
        if self.random.bool() && self.clip_ids.remove(&clip_id) {
            self.add_line(&format!("xorcast clip take-down {clip_id}; revoke_token token-{step}"));
        } else {
            self.add_line(&format!("publish_clip {clip_id}"));
            self.clip_ids.insert(clip_id);
        }
    }

    fn add_backup(&mut self, step: usize) {
        self.add_line(&format!("xorcast backup backup-{step}"));
        self.backups.push((format!("backup-{step}"), self.clip_ids.clone()));
    }

    fn add_restore(&mut self, step: usize, replica: usize) {
        let (name, clip_ids) = self.random.choice(&self.backups).unwrap().clone();
        self.add_line("wait_for_archives; kill_replicas 0 1 2");
        (0..3).for_each(|replica| self.move_directory_away(step, replica));
        self.add_line(&format!("restore_replica {replica} {name} --accept-data-loss"));
        self.add_line("start_replicas 0 1 2; confirm_restore placement");
        self.clip_ids = clip_ids;
    }

    /// Gives `replica` an empty directory, an old one or a backup, while the others run, restart or reboot.
    /// The backup never displaces their state.
    fn add_replacement(&mut self, step: usize, replica: usize) {
        let (others, fault) = ([(replica + 1) % 3, (replica + 2) % 3], self.random.usize(..3));
        let stopped = if fault == 0 { replica.to_string() } else { "0 1 2".to_owned() };
        let old_directory = self.random.choice(&self.old_directories[replica]).cloned();
        self.add_line(&format!("kill_replicas {stopped}"));
        self.move_directory_away(step, replica);
        let mut restored_backup = None;
        match (self.random.usize(..4), old_directory) {
            (0, _) => {}
            (1 | 2, Some(path)) => {
                self.old_directories[replica].retain(|other| *other != path);
                self.add_line(&format!("mv {path} $(get_directory {replica})"));
            }
            _ => restored_backup = self.random.choice(&self.backups).map(|(name, _)| name.clone()),
        }
        if let Some(name) = &restored_backup {
            let refusal = if fault == 0 { "expect_error 'a replica is running' " } else { "" };
            self.add_line(&format!("{refusal}restore_one_replica {replica} {name}"));
        }
        if fault == 2 {
            others.iter().for_each(|other| self.add_line(&format!("rm $(get_directory {other})/start-marker")));
        }
        self.add_line(&format!("start_replicas {stopped}"));
        if restored_backup.is_some() && fault != 0 {
            self.add_line(&format!("discard_restore {replica}"));
        }
    }

    fn move_directory_away(&mut self, step: usize, replica: usize) {
        let path = format!("old-{replica}-{step}");
        self.add_line(&format!("mv $(get_directory {replica}) {path}"));
        self.old_directories[replica].push(path);
    }
}

fn generate_script(seed: u64) -> String {
    let mut model = Model {
        random: fastrand::Rng::with_seed(seed),
        script: format!("{FUNCTIONS}\n# Seed {seed}\npublish_clip first\n"),
        clip_ids: ["first".to_owned()].into(),
        backups: Vec::new(),
        old_directories: Default::default(),
    };
    model.add_backup(0);
    (1..=STEP_COUNT).for_each(|step| model.add_step(step));
    model.script + "check_identifiers"
}

#[tokio::test]
async fn replicas_agree_and_lose_only_what_a_restore_abandons() {
    let seeds = std::env::var("XORCAST_RESTORE_SEEDS").unwrap_or_else(|_| DEFAULT_SEEDS.to_owned());
    let (first_seed, end_seed) = seeds.split_once("..").unwrap();
    for seed in first_seed.parse().unwrap()..end_seed.parse().unwrap() {
        run_restore_script(&generate_script(seed)).await;
    }
}
