# Time dilation in the test bed

## Problem

With an MTU of 1,500 bytes, 20 cores carried an upload of only about 500 Mbit/s through the shaper, because the nodes forward six more copies. Faster runs were invalid, so the
only figures for a gigabit came from large MTUs, which hide the cost of loss, or from hundreds of machines.

## Options

| Option | Result |
|---|---|
| A larger MTU | It was in use, and had shown 96% where real packets give 69% |
| A cheaper shaper | Not built. During a `put`, the shaper's own code takes 7% of the cores. The TCP stacks that run inside its writes take 23%, and the nodes 29%, so no shaper gains a factor of 2 |
| A fixed factor, switched by hand | The prototype. A link of 10 Gbit/s needs a factor of about 15 once it is full, which would make a transfer that does not fill it last a quarter of an hour |
| **A factor that follows the cores' load** | Chosen. A run takes as long as its CPU time requires, joins included, and is not dilated at all while the cores suffice |

The library is preloaded into the runner too. So the plan, the faults and the record are all in dilated time, and the checker needed no change.

## Wrong guesses

- **A wait was first cut into steps of 50 ms,** so that it could not end late when the factor falls. At a factor of 7, a timer of 1 s then woke its process about 20 times. The steps now follow from the fastest fall that the controller permits, which makes about four.
- **I expected 1,000 nodes to join within 45 s.** Their dial budgets pace the join, and only 28% were active after 53 s on loaded cores. `wait_for_join` replaced the fixed start time.
  With that step and a target of 88% busy cores instead of 70%, the join takes about 110 real seconds on 16 cores.

## Does it change the result?

All figures are from one machine with 16 cores for the run, the programs of `f9b22bd3`, Reno and an MTU of 1,500 bytes, and each is one run.

| Mbit/s for 3 GB at 1 Gbit/s | Earlier runs | With this dilation | Mean factor |
|---|---|---|---|
| `put`, 150 nodes | 388 to 403, undilated on more cores | 400 | 1.4 |
| `put`, 1,000 nodes | 694, at a fixed factor of 3 | 669 | 1.9 |
| `get`, 150 nodes | 669 to 741, undilated | 706 | 1.0 |
| `get`, 1,000 nodes | 699 to 738 | 731 | 1.0 |

The direct check uses a rate that eight cores carry without dilation: `gigabit-150` with one seed, a link of 200 Mbit/s and 500 MiB.

| Mbit/s: whole; steady | Factor 1 | Fixed factor 4 |
|---|---|---|
| `put` | 158; 210 | 162; 208 |
| `get` | 168; 189 | 171; 188 |
| Late packets | 0.02% | 0.00% |
| The client's real CPU s/GiB in `put`: all threads; the busiest | 13.6; 3.9 | 16.8; 5.6 |

The steady rates agree within 1%, and the dilated transfers end 2% earlier. A steady `put` can exceed its link, because chunks that were sent during the start are saved later.

**Dilation overstates the CPU time per byte,** here by 24 to 42%. Events arrive four times further apart in real time, so fewer of them share a wake-up and the caches are colder.
The figure of a dilated run is therefore an upper bound for a real link of that rate.
