# Checking the security page

Issue 31 asks that every sentence of [SECURITY.md](../docs/SECURITY.md) is checked against running nodes. These had been left out of the earlier attacks. Each was tried with real processes in a network namespace of their own.

| Sentence | What was done | Outcome |
|---|---|---|
| The table of roles | Each of the 3 certificates greeted a coordinator and a host with each of the 10 purposes. | All 60 answers fit the table. Purposes between hosts passed the check of roles, and were then refused for naming another process. |
| The status page is for operators and coordinators | `curl` with each certificate, and with none | 200 for those two, and no answer for the others. |
| A page without credentials answers only under `localhost` or an address | Another `Host` header | 421. |
| TLS 1.3, and only the run's credentials | TLS 1.2, another run's certificate, and no TLS | All are refused. |
| Certificates are valid whatever the clock says | A coordinator in 1977, a host and an operator in 2087, and a host in the present | The run began and trained. |
| Every frame has a CRC-32 | A greeting with one wrong bit in its checksum, with and without TLS | The connection is closed. The sound greeting is welcomed. |
| `--insecure-network` | A coordinator and a host beyond loopback | Both refuse without the flag. With it they train, and another user holds the run without any flag. |
| Without credentials, another user can steer a run on loopback | `spareline hold` as another user | It holds. |
| With `-I`, import `spareline` first | A process group of one, made before and after the import | Made before it, the store listens on every interface. Made after it, all is on loopback. |
| A host on loopback keeps NCCL there | Two groups on the fake GPU | `NCCL_SOCKET_IFNAME` is `lo`, and every port is on loopback. The fake NCCL has no sockets, so this does not show that the real one obeys. |
| Credentials can be replaced | A stop, and a start on the same folders with a new set | The run goes on from its step, and the old set is refused. |
| Shards are not encrypted; a password in `store` is refused | A shard was read, and such a URL was given. | Both hold. |
| A host can claim another's name | A second process took the name of a live host, with the same certificate. | It was not refused, and the run went on undisturbed for the 4 s that were watched. Whether it can push the live host out was not tried. |
| Whoever is on torch.distributed's network can forge its traffic | Two ranks had credentials and `--trusted-network`. A program on the path between them rewrote the bytes of a `broadcast`. | One rank sent 1234.5 and the other got -7. Nothing noticed. |
| They can run code through an object collective | The same program put another pickle into a `broadcast_object_list`. | The receiver ran it, and the run went on to its end. |
| A host can send false gradients, and halt the run | One of two hosts negated its gradients. | From step 13 on, the run committed them and ended with other weights than an honest one. From the start, the check in the warm-up halted the run. |

None was untrue. The section on other users had left out the paths that are not checked, and [now names them](bugs/paths-are-used-before-they-are-checked.md).

The last three rows are weaknesses that the page admits. The forger was on the network's path; one who can only connect to a port was not staged, and neither was a report that is forged by hand.
