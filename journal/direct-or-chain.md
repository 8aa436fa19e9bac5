# Direct exchange, or a chain

2027-01-01

**The problem.** A lane must add its gradients in ascending group order, so that a replay is exact.
That rules out the usual ring, whose blocks each start at another host. Two routes remain. A
*direct* exchange takes two hops, but up to G × (G − 1) connections. A *chain* takes two
connections a host, but 2 × (G − 1) hops. We built both, in
[experiments/exchange](../experiments/exchange/README.md):

- **classic:** direct, and every host is a reducer.
- **product:** direct, with the reducers that `Blocks` chooses: few for a small gradient.
- **tree:** the product's reducers, whose sums go down a tree with a fan-out of four.
- **chain:** pipelined, with the best of up to six block sizes for each link.

## The measurement

One lane, each host a process, on loopback with the real frames and pacer. Every host's sum was
checked bit for bit in every round. The machine is a 32-core Xeon VM, 91% to 99% idle before each
batch. Load averages in the raw rows (2 to 88) are the experiment's own or left from earlier work.

```sh
cd experiments/exchange
cargo run --release -- --groups 8,48,480 --redo
cargo run --release -- --groups 8 --bytes 67108864 --designs product,chain,tree --redo
cargo run --release -- --groups 48 --bytes 67108864 --designs product,chain --redo
```

Times are milliseconds from the last host's start to the last host's sum, as *starting together /
starting within 50 ms*. Each is the median of three rounds or more; `results.csv` has the best and
worst. The cap is 1,200 Mbit/s each way, and the delay 1 ms one way. CPU is one round's over all
hosts, without delay or jitter. Figures in brackets are with the cap.

| Gradient | Groups | Design | Plain | Delay | Cap | Cap and delay | CPU, ms | Connections |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| 4 KiB | 8 | classic | 0.5 / 0.6 | 2.6 / 2.8 | 0.5 / 0.7 | 2.7 / 2.9 | 2.3 (3.1) | 56 |
| | | product | 0.4 / 0.7 | 2.6 / 2.8 | 1.7 / 1.8 | 3.8 / 3.0 | 1.2 (1.6) | 14 |
| | | tree | 0.5 / 0.7 | 3.7 / 4.0 | 1.7 / 0.9 | 3.8 / 3.9 | 1.4 (1.7) | 14 |
| | | chain | 0.9 / 1.2 | 15.4 / 11.4 | 1.3 / 1.9 | 16.9 / 15.7 | 1.1 (1.6) | 14 |
| 4 KiB | 48 | classic | 3.3 / 2.8 | 5.5 / 4.6 | 3.3 / 2.7 | 5.5 / 5.0 | 71 (71) | 2,256 |
| | | product | 1.4 / 1.4 | 3.4 / 3.3 | 3.6 / 2.6 | 5.5 / 4.5 | 6.9 (9.4) | 94 |
| | | tree | 0.7 / 0.8 | 5.1 / 5.0 | 4.2 / 3.1 | 8.4 / 7.2 | 6.3 (10.6) | 94 |
| | | chain | 7.7 / 8.1 | 111 / 104 | 10.0 / 9.5 | 112 / 109 | 9.3 (11.5) | 94 |
| 4 KiB | 480 | classic | 385 / 293 | 417 / 380 | 409 / 320 | 413 / 348 | 11,899 (12,786) | 229,920 |
| | | product | 14.9 / 11.3 | 19.5 / 13.7 | 28 / 15.0 | 30 / 17.0 | 76 (108) | 958 |
| | | tree | 5.9 / 2.2 | 15.5 / 8.5 | 18.7 / 5.1 | 24 / 10.9 | 82 (126) | 958 |
| | | chain | 115 / 111 | 1,150 / 1,135 | 154 / 150 | 1,185 / 1,185 | 136 (176) | 958 |
| 500 KB | 8 | classic | 0.7 / 1.1 | 2.8 / 3.2 | 10.2 / 11.2 | 11.7 / 12.3 | 4.6 (10.5) | 56 |
| | | product | 0.9 / 1.2 | 2.9 / 3.3 | 9.7 / 11.0 | 11.7 / 10.1 | 4.4 (10.1) | 36 (56) |
| | | tree | 0.8 / 1.1 | 3.9 / 4.1 | 10.1 / 9.4 | 11.6 / 10.4 | 3.9 (9.4) | 34 (56) |
| | | chain | 2.1 / 2.4 | 16.8 / 13.2 | 9.9 / 9.8 | 23 / 19.5 | 3.9 (49) | 14 |
| 500 KB | 48 | classic | 4.1 / 3.5 | 6.2 / 5.8 | 11.6 / 9.5 | 13.5 / 11.1 | 95 (227) | 2,256 |
| | | product | 4.9 / 4.6 | 8.0 / 5.9 | 11.7 / 9.4 | 13.4 / 10.3 | 31 (228) | 276 (2,256) |
| | | tree | 4.0 / 3.1 | 8.7 / 7.5 | 12.1 / 8.9 | 15.4 / 12.5 | 37 (246) | 254 (2,256) |
| | | chain | 23 / 25 | 125 / 119 | 25 / 25 | 123 / 116 | 35 (382) | 94 |
| 500 KB | 480 | classic | 434 / 335 | 448 / 368 | 438 / 330 | 464 / 378 | 13,513 (13,653) | 229,920 |
| | | product | 39 / 20.0 | 50 / 28 | 111 / 60 | 108 / 65 | 819 (3,234) | 14,160 (58,938) |
| | | tree | 35 / 17.5 | 42 / 25 | 116 / 74 | 116 / 73 | 876 (3,398) | 12,533 (52,211) |
| | | chain | 334 / 323 | 1,255 / 1,278 | 217 / 220 | 1,256 / 1,234 | 1,075 (4,772) | 958 |
| 64 MiB | 8 | product | 128 / 120 | 126 / 124 | 804 / 794 | 805 / 794 | 917 (1,162) | 56 |
| | | tree | 136 / 108 | 164 / 127 | 805 / 796 | 805 / 796 | 965 (1,283) | 56 |
| | | chain | 164 / 162 | 184 / 155 | 915 / 916 | 926 / 926 | 812 (1,712) | 14 |
| 64 MiB | 48 | product | 295 / 256 | 361 / 307 | 986 / 938 | 988 / 941 | 7,981 (11,505) | 2,256 |
| | | chain | 349 / 344 | 411 / 391 | 970 / 952 | 1,064 / 1,054 | 6,468 (14,137) | 94 |

At 64 MiB the product makes every host a reducer, so it *is* the classic design. 480 groups of
64 MiB would need over 60 GB, and were not run; nor was the tree with 48. Designs ran one after
another, and small differences mean little: two runs of one setting gave 4.9 and 8.1 ms.

**A redo.** No design keeps anything of an abandoned round, so a redo is a whole exchange plus any
new connections. Here is a usual round → the round after the worst loss (the first reducer, or the
chain's middle), with cap and delay. In brackets are the connections dialled. Noticing the loss is
not included.

| Gradient | Groups | classic | product | tree | chain |
|---|--:|--:|--:|--:|--:|
| 4 KiB | 48 | 5.5 → 5.8 (0) | 5.5 → 19.8 (90) | 8.4 → 31 (79) | 112 → 118 (2) |
| 4 KiB | 480 | 413 → 470 (0) | 30 → 81 (954) | 24 → 72 (835) | 1,185 → 1,188 (2) |
| 500 KB | 48 | 13.5 → 13.6 (0) | 13.4 → 12.8 (0) | 15.4 → 15.2 (0) | 123 → 128 (2) |
| 500 KB | 480 | 464 → 473 (0) | 108 → 149 (824) | 116 → 137 (735) | 1,256 → 1,246 (2) |
| 64 MiB | 48 |  | 988 → 983 (0) |  | 1,064 → 1,059 (2) |

## Where each wins

- **The chain wins on connections, and rarely on time.** A delay of 1 ms costs it about 100 ms with
  48 groups and 1 s with 480, where it costs a direct exchange a few. Against the product it
  draws in three cases, all capped and without delay: 8 groups with 4 KiB or 500 KB, and 48 with
  64 MiB.
- **Classic is as quick as any while there are cores for its messages,** and never dials for a
  redo. But with 48 groups and 4 KiB it burns ten times the product's CPU, and with 480 it needs
  229,920 connections and 12 CPU seconds a round. Separate machines would share that work out, so
  its times at 480 say more about this machine than about the design.
- **Few reducers** keep the two hops and, for a tiny gradient, need no more connections than the
  chain. The price is the redo: a new sole reducer must dial everyone and be dialled, 14 ms more
  with 48 groups and 51 ms with 480.
- **The tree wins with 480 groups and a tiny gradient,** by 4 to 10 ms. With 48 groups it saves
  1.4 ms at best, and loses as soon as there is a delay.

## Wrong guesses

**The textbook's guess, that large gradients belong to the chain.** Its two end hosts send only half as much as the
others, whose links therefore carry 2 gradients, where a direct exchange needs 2 × (G − 1) / G.
With 8 groups the floors are 895 and 783 ms, and we measured 915 and 804. Only with 48 groups do
they meet. There the product's 986 ms is 110 above its floor, which we have not explained; the
model of the receiving link may be to blame.

**That the default for an unknown link had to change.** With `link_mbit = 0`, 48 groups and 500 KB
get three reducers. Here is that case with other numbers of them
(`--groups 48 --bytes 500000 --designs 1,2,3,4,8,16,48 --jitter-ms 0 --delay-us 0`):

| Reducers | 1 | 2 | 3 | 4 | 8 | 16 | 48 |
|---|--:|--:|--:|--:|--:|--:|--:|
| No cap, ms | 17.3 | 11.4 | 8.1 | 6.3 | 4.4 | 5.3 | 8.2 |
| No cap, CPU ms | 43 | 47 | 48 | 43 | 46 | 60 | 113 |
| Capped, ms | 263 | 156 | 109 | 83 | 44 | 24 | 12.8 |

Told of the cap, `Blocks` picks 48, the best. On so narrow a link that it is *not* told of, its
three take 110 ms, or 67 with jitter. That looked damning, and we wrote a change to eight. Then
came figures from separate machines (32 groups, one core each, TLS, links of 141 to 193 MB/s,
steps of 1 s with 5% jitter). The median step with 500 KB was 1,081 ms untold and 1,084 ms with
`link_mbit = 1200`, and untold was no worse at any size from 128 KB to 4 MB. The gain that the
model promised was not there, probably because a message costs far more on such a machine than on
loopback. We dropped the change, and that was the real mistake: we had compared the two extremes.
On [211 machines](separate-machines.md#where-a-step-goes), eight reducers beat three by 20 ms.

## The choice

Direct, with few reducers for small gradients. (The tables have `Blocks` as it was then.) In no case above is another
design ahead by more than 10 ms, but for two with 64 MiB (by 12 and 15 ms). It also keeps failure
simple: a host waits only for a reducer or for a part, and so can name who is missing, whereas in a
chain or a tree everyone waits for a neighbour who may be innocent.
