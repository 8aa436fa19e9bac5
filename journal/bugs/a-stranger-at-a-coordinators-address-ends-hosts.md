# A stranger at a coordinator's address ends hosts

Ids: security-4.

**How it showed.** With a web server at one dead coordinator's address, every host that restarted gave up (`stranger-at-coordinator`).

**Cause.** The first incompatible answer decided, and it needs no credentials.

**Fix.** A new host gives up only when most of its given coordinators are incompatible. One with credentials whose folder has been in the run never does. Commands and launchers likewise take a refusing minority for absent.

**Tests.** `strangers_at_the_addresses_of_dead_coordinators_cost_no_host`.

**Cost.** A host that is started by hand on its old folder with the wrong credentials, or with credentials and the wrong release, warns and keeps trying.

**Attack.** The original case passes. [Another run's leader](another-runs-leader-ends-a-host.md) still ended hosts, without credentials or with shared ones. That is fixed, for new hosts too, and so is [the same at an address that a host had learnt](another-run-at-a-learnt-address-ends-hosts.md).
