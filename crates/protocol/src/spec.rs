//! The configuration of a run: its shape, its policies and its coordinators.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{CheckPolicy, GroupId, Rank, Refusal, RunId, Slot, Step, Timeouts, is_valid_name};

/// `run.toml`: what all the nodes and operators of one run have in common.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConfigFile {
    /// The run's ID, as the status shows it. It tells apart runs that have the same name.
    pub run_id: Option<String>,
    /// The `[run]` table.
    pub run: Option<RunSpec>,
    /// Each coordinator's `host:port`, by name.
    pub coordinators: BTreeMap<String, String>,
}

/// The shape and the policies of a run. The log's first entry holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RunSpec {
    /// The run's name. A host that was given another name is refused.
    pub name: String,
    /// The seed of the initial state and of the order of the data.
    pub seed: u64,
    /// The number of data-parallel groups.
    pub groups: u32,
    /// The number of ranks in each group.
    pub hosts_per_group: u32,
    /// How many of a group's hosts share a failure domain. It must divide `hosts_per_group`.
    pub hosts_per_domain: u32,
    /// How many consecutive ranks must share a machine. By default, as many as the launchers start
    /// on each.
    pub hosts_per_block: Option<u32>,
    /// Below this many groups, training pauses.
    pub min_groups: u32,
    /// Whether nobody has chosen `min_groups`, so that it follows a resize. No file sets this.
    pub is_min_groups_default: bool,
    /// Whether a domain whose spares are used up may take another's.
    pub borrow_spares: bool,
    /// If set, a host whose model has another size is refused. Otherwise the first host decides the
    /// size.
    pub parameters: Option<u64>,
    /// The steps between two checkpoints. With 0, the run saves only on request and at a clean
    /// stop.
    pub checkpoint_every_steps: u64,
    /// How many of the newest checkpoints the store keeps, or the disks if there is no store.
    pub keep_last_checkpoints: u32,
    /// The first checkpoint at or after each multiple of this step is pinned. 0: none is.
    pub pin_checkpoint_every_steps: u64,
    /// The durable tier: a folder or a bucket's URL.
    pub store: Option<String>,
    /// The limit on all that one host sends, in Mbit/s. 0 means no limit.
    pub link_mbit: u64,
    /// The limit on the state that one resyncing host receives, in Mbit/s. 0 means no limit.
    pub resync_mbit: u64,
    /// The limit on what all hosts together move to and from the store, in Mbit/s. 0 means no
    /// limit.
    pub store_mbit: u64,
    /// Whether each step's reduced gradient is stored on the hosts' disks, so that a replay needs
    /// no deterministic kernels.
    pub stored_sums: StoredSumsMode,
    /// How PyTorch hosts add up the groups' gradients.
    pub reduction: Reduction,
    /// What becomes of the batches of groups that are absent.
    pub global_batch: GlobalBatch,
    /// With a constant global batch, so many consecutive batches are added up first, and their groups
    /// start in one zone. With 0, the sum ignores zones.
    pub groups_per_zone: u32,
    /// Whether a job that is started after an operator's stop resumes the run. If not, only
    /// `spareline resume` does.
    pub new_hosts_resume: bool,
    /// Whether hosts reach the leader through relays. By default, runs of over 128 slots use them.
    pub relays: Option<bool>,
    /// How many coordinators' disks may be old, empty or damaged at once without the loss of a
    /// commit. The default is 1, or 0 with a single coordinator.
    pub bad_coordinator_disks: Option<u32>,
    /// The checkpoint of another run that is this run's step 0.
    pub origin: Option<Origin>,
    /// How long the leader and the hosts wait before they conclude that something has failed.
    pub timeouts: Timeouts,
    /// The number of groups that the run began with, if it has been resized. Only the log sets it.
    pub resized_from: Option<u32>,
    /// When batches are recomputed to check a machine, and when they are skipped.
    pub checks: CheckPolicy,
}

/// A checkpoint in the store that a new run starts from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The store that has the checkpoint: a folder or a bucket's URL.
    pub store: String,
    /// The run that saved the checkpoint.
    pub run: RunId,
    /// The checkpoint's step in that run.
    pub step: Step,
    /// What the new run takes from the checkpoint.
    #[serde(default)]
    pub takes: Takes,
    /// The updates that the new run counts on from. It is 0 unless the run takes everything.
    #[serde(default)]
    pub updates: u64,
    /// The step in which that run went back to the checkpoint. The data goes on as it did from there.
    #[serde(default)]
    pub rewind: Option<Step>,
}

impl Origin {
    /// That of a run which takes only the weights.
    pub fn weights(store: impl Into<String>, run: RunId, step: Step) -> Self {
        Self { store: store.into(), run, step, takes: Takes::Weights, updates: 0, rewind: None }
    }
}

/// What a run takes from its [`Origin`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Takes {
    /// The state, the count of updates and the place in the data, as a restart does.
    Everything,
    /// The model alone.
    Weights,
    /// The state, but not the count of updates. No flag chooses this: it is the meaning of an origin
    /// that was stored without the field.
    #[default]
    State,
}

/// The run's `stored_sums` setting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StoredSumsMode {
    /// No sum is stored, which spares the disks a gradient in each step, and the processors its copy. It
    /// is not the default, because a blackout then costs all steps since the checkpoint. Choose it for
    /// disks that are slow or would wear out. See `journal/sums-behind-the-commit.md`.
    Off,
    /// A step commits once one copy of its sum is synced, so a blackout that loses no disk redoes none.
    #[default]
    Auto,
    /// A commit waits for the other copies too, so the last step also survives the loss of disks. It is
    /// not the default, because each step waits for a copy over the network. Choose it if no committed
    /// step may ever be redone. See `journal/sums-behind-the-commit.md`.
    Sync,
    /// A step's sum is synced during the next step, which saves a sync in each. It is not the default,
    /// because a blackout may then redo the last step, and any since the disks began to fail. Choose it
    /// if nothing outside the run relies on a commit. See `journal/bugs/9c8-K1-a-power-cut-gives-up-a-committed-step.md`.
    Trailing,
}

/// The run's `reduction` setting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reduction {
    /// `Ordered`, unless an earlier release has chosen `Backend` for this run.
    #[default]
    Auto,
    /// In ascending order of group, so that computing a step again can give the same bits, and any
    /// flipped bit on the network shows. See `journal/two-reductions.md`.
    Ordered,
    /// By the all-reduce of NCCL or Gloo, which has two peers and keeps a full link busier. It is not
    /// the default, because its order differs between communicators, so that a step without its sum is
    /// rolled back, and Gloo's is slower on other links. Choose it if the link bounds the step, or for
    /// very many groups. See `journal/two-reductions.md`.
    Backend,
}

/// The run's `global_batch` setting.
///
/// The last two make the weights independent of when the faults came, so turn one on to repeat a run or
/// to compare two. They are off by default because every group then waits for the absent ones' share.
/// See `journal/a-constant-global-batch.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum GlobalBatch {
    /// The step goes without them, and each group computes its own when it is back.
    #[default]
    Elastic,
    /// Other groups compute them whole, in a further pass. With exact kernels, faults change no bit.
    Constant,
    /// Their micro-batches are shared out evenly. Faults change only the order of addition.
    Balanced,
}

impl Default for RunSpec {
    fn default() -> Self {
        Self {
            name: "run".into(),
            seed: 0,
            groups: 1,
            hosts_per_group: 1,
            hosts_per_domain: 1,
            hosts_per_block: None,
            min_groups: 1,
            is_min_groups_default: false,
            borrow_spares: true,
            parameters: None,
            checkpoint_every_steps: 100,
            keep_last_checkpoints: 2,
            pin_checkpoint_every_steps: 0,
            resized_from: None,
            store: None,
            link_mbit: 0,
            resync_mbit: 0,
            store_mbit: 0,
            stored_sums: StoredSumsMode::Auto,
            reduction: Reduction::Auto,
            global_batch: GlobalBatch::Elastic,
            groups_per_zone: 0,
            new_hosts_resume: true,
            relays: None,
            bad_coordinator_disks: None,
            origin: None,
            timeouts: Timeouts::default(),
            checks: CheckPolicy::default(),
        }
    }
}

impl RunSpec {
    /// The keys that earlier releases have written into a run's folders, and that mean nothing now.
    pub const FORMER_KEYS: [&str; 1] = ["accept_divergence"];

    /// Up to this many slots, the leader talks to every host itself.
    const SLOTS_WITHOUT_RELAYS_MAX: usize = 128;
    /// Above this many slots, heartbeats are rarer.
    const SMALL_RUN_SLOTS_MAX: usize = 1024;
    /// No relay speaks for several groups, so each costs the leader a message in both directions.
    const SMALL_RUN_GROUPS_MAX: usize = 256;
    const SLOTS_MAX: u64 = 1 << 20;

    /// The `min_groups` of a run that is given none. Nobody checks a lone group's gradients
    /// or keeps a copy of its state, so only a run that could otherwise outlast no fault may have one.
    pub fn default_min_groups(groups: u32) -> u32 {
        if groups > 2 { 2 } else { 1 }
    }

    /// How many groups must go on training for the run to be resized to `groups`.
    pub fn min_groups_for(&self, groups: u32) -> u32 {
        match self.is_min_groups_default {
            true => self.min_groups.min(Self::default_min_groups(groups)),
            false => self.min_groups,
        }
    }

    /// The updates that the model had had at step 0.
    pub fn earlier_updates(&self) -> u64 {
        self.origin.as_ref().map_or(0, |origin| origin.updates)
    }

    /// Like [`Self::validate`], for the configuration of a run that may by now have more `groups`.
    pub fn validate_resized(&self, groups: Option<u32>) -> Result<(), Refusal> {
        Self { groups: self.groups.max(groups.unwrap_or(0)), ..self.clone() }.validate()
    }

    /// Refuses a run that could never start.
    pub fn validate(&self) -> Result<(), Refusal> {
        let Self { groups, hosts_per_group, hosts_per_domain, min_groups, .. } = *self;
        self.store.as_deref().map(Self::check_store_url).transpose()?;
        let slots = u64::from(groups) * u64::from(hosts_per_group);
        let (cause, hint) = if !is_valid_name(&self.name) {
            (
                format!("{:?} cannot be the name of a run", self.name),
                "use letters, digits, `-`, `_` and `.`".into(),
            )
        } else if !(1..=Self::SLOTS_MAX).contains(&slots) {
            (
                format!(
                    "groups = {groups} and hosts_per_group = {hosts_per_group} make {slots} slots"
                ),
                format!("choose them so that there are 1 to {} slots", Self::SLOTS_MAX),
            )
        } else if !(1..=groups).contains(&min_groups) {
            (
                format!("min_groups is {min_groups}, but groups = {groups}"),
                format!("set min_groups between 1 and {groups}, or add groups"),
            )
        } else if !hosts_per_group.is_multiple_of(hosts_per_domain) {
            (
                format!(
                    "hosts_per_domain is {hosts_per_domain}, but hosts_per_group = {hosts_per_group}"
                ),
                format!("set hosts_per_domain to a divisor of {hosts_per_group}"),
            )
        } else if let Some(size) = self.hosts_per_block.filter(|&it| !self.fits_blocks_of(it)) {
            (
                format!(
                    "hosts_per_block is {size}, but hosts_per_group = {hosts_per_group} and \
                     hosts_per_domain = {hosts_per_domain}"
                ),
                format!(
                    "set it to a divisor of {hosts_per_group} that divides {hosts_per_domain} or \
                     is a multiple of it"
                ),
            )
        } else if self.groups_per_zone > 0 && self.global_batch != GlobalBatch::Constant {
            (
                "groups_per_zone is set, but global_batch is not \"constant\"".into(),
                "remove it, since other runs follow the zones that their machines name".into(),
            )
        } else if self.keep_last_checkpoints < 2 {
            (
                format!("keep_last_checkpoints is {}", self.keep_last_checkpoints),
                "keep at least 2, in case the newest turns out to be damaged".into(),
            )
        } else if self.resized_from.is_some() {
            (
                "resized_from cannot be configured".into(),
                "remove it, and use `spareline resize`".into(),
            )
        } else {
            return self.timeouts.validate(self.heartbeat()).and(self.checks.validate());
        };
        Err(Refusal::new(cause, hint))
    }

    /// Refuses a store's URL that holds a password, which the status and the logs would show.
    pub fn check_store_url(url: &str) -> Result<(), Refusal> {
        // A secret key may hold slashes, but no bucket's name holds a colon.
        let rest = url.split_once("://").map_or("", |(_, rest)| rest);
        if rest.contains('@') && rest.split('/').next().is_some_and(|it| it.contains([':', '@'])) {
            return Err(Refusal::new(
                "the store's URL holds a user's name or a password",
                "write s3://BUCKET/PREFIX, and set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
            ));
        }
        Ok(())
    }

    /// Whether a group can be cut into blocks of this size without cutting across its domains.
    fn fits_blocks_of(&self, size: u32) -> bool {
        self.hosts_per_group.is_multiple_of(size)
            && (self.hosts_per_domain.is_multiple_of(size)
                || size.is_multiple_of(self.hosts_per_domain))
    }

    /// This spec, with those keys of `wanted` that may change during a run.
    #[must_use]
    pub fn amended(&self, wanted: &Self) -> Self {
        Self {
            borrow_spares: wanted.borrow_spares,
            checkpoint_every_steps: wanted.checkpoint_every_steps,
            hosts_per_block: wanted.hosts_per_block,
            keep_last_checkpoints: wanted.keep_last_checkpoints,
            pin_checkpoint_every_steps: wanted.pin_checkpoint_every_steps,
            // The run may have been resized to fewer groups than its configuration knows.
            min_groups: match (wanted.is_min_groups_default, self.is_min_groups_default) {
                (true, false) => Self::default_min_groups(self.groups),
                (false, _) if wanted.min_groups <= self.groups => wanted.min_groups,
                _ => self.min_groups,
            },
            is_min_groups_default: wanted.is_min_groups_default,
            new_hosts_resume: wanted.new_hosts_resume,
            stored_sums: wanted.stored_sums,
            timeouts: wanted.timeouts,
            checks: wanted.checks,
            ..self.clone()
        }
    }

    /// The number of the group's block of `groups_per_zone`, if the run has such blocks.
    pub fn zone_block(&self, group: GroupId) -> Option<u32> {
        group.0.checked_div(self.groups_per_zone)
    }

    /// The number of groups that the run began with. The layout of its data follows from that.
    pub fn initial_groups(&self) -> u32 {
        self.resized_from.unwrap_or(self.groups)
    }

    /// This spec as it is configured, without the effect of any resize.
    #[must_use]
    pub fn unresized(&self) -> Self {
        Self { groups: self.initial_groups(), resized_from: None, ..self.clone() }
    }

    /// Defaults go by this size, so that hosts that joined before a resize agree with the rest.
    fn initial_slot_count(&self) -> usize {
        self.initial_groups() as usize * self.hosts_per_group as usize
    }

    /// Whether the run has so many hosts or groups that their heartbeats are rarer.
    pub fn is_large(&self) -> bool {
        let slots = self.initial_slot_count();
        slots > Self::SMALL_RUN_SLOTS_MAX
            || slots > Self::SMALL_RUN_GROUPS_MAX * self.hosts_per_group as usize
    }

    /// Every group, in ascending order.
    pub fn group_ids(&self) -> impl Iterator<Item = GroupId> + Clone + use<> {
        (0..self.groups).map(GroupId)
    }

    /// Every rank of a group, in ascending order.
    pub fn ranks(&self) -> impl Iterator<Item = Rank> + Clone + use<> {
        (0..self.hosts_per_group).map(Rank)
    }

    /// The slots of one group, by rank.
    pub fn members(&self, group: GroupId) -> impl Iterator<Item = Slot> + Clone + use<> {
        self.ranks().map(move |rank| Slot { group, rank })
    }

    /// The slots of one rank, by group.
    pub fn lane(&self, rank: Rank) -> impl Iterator<Item = Slot> + Clone + use<> {
        self.group_ids().map(move |group| Slot { group, rank })
    }

    /// Every slot, in the order of [`Self::slot_index`].
    pub fn slots(&self) -> impl Iterator<Item = Slot> + Clone + use<> {
        let ranks = self.hosts_per_group;
        (0..self.groups * ranks)
            .map(move |i| Slot { group: GroupId(i / ranks), rank: Rank(i % ranks) })
    }

    /// The number of hosts in `min_groups` whole groups.
    pub fn quorum_hosts(&self) -> usize {
        self.min_groups as usize * self.hosts_per_group as usize
    }

    /// The number of hosts that train when the run is at full strength.
    pub fn slot_count(&self) -> usize {
        self.groups as usize * self.hosts_per_group as usize
    }

    /// The slot's position among all slots, ordered by group and then by rank.
    pub fn slot_index(&self, slot: Slot) -> usize {
        slot.group.index() * self.hosts_per_group as usize + slot.rank.index()
    }

    /// Whether the slot exists in a run of this shape.
    pub fn has_slot(&self, slot: Slot) -> bool {
        slot.group.0 < self.groups && slot.rank.0 < self.hosts_per_group
    }

    /// The interval at which hosts and the leader send heartbeats.
    pub fn heartbeat(&self) -> std::time::Duration {
        std::time::Duration::from_millis(if self.is_large() { 250 } else { 100 })
    }

    /// How many consecutive ranks of a group share a relay. A commit waits for the leader's writes to
    /// all relays and then for one relay's writes, so the two numbers should be about equal. A few ranks
    /// more are no reason for a further one.
    pub fn ranks_per_relay(&self) -> u32 {
        let wanted = self.initial_slot_count().isqrt().max(2) as u32;
        self.hosts_per_group.div_ceil(self.hosts_per_group.div_ceil(wanted + wanted / 16))
    }

    /// Whether hosts reach the leader through relays.
    pub fn uses_relays(&self) -> bool {
        self.hosts_per_group > 1
            && self.relays.unwrap_or(self.initial_slot_count() > Self::SLOTS_WITHOUT_RELAYS_MAX)
    }
}
