# Reviewing the checks

**The problem.** Whoever changes the product also changes its tests, and a test that fails is easily made to pass. So someone who wrote none of it read every change to a test or an oracle since `55e4f30f` that nobody else had read.

## Made strict again

| Check | What had slipped | Now |
| --- | --- | --- |
| A prune spares what a resume takes | The test gained a first `resume` with its prefix. Without that, `prune --keep 2` kept a checkpoint that a restore had given up, and deleted the one that the run had gone back to | The newest two that the run has come through are spared too. The old test is back |
| Credits never add up to more than the most | It went with the credits. Nothing bounded the sum of the windows that took their place | All windows together keep at most 1.25 s of a shard's work under way, with room for its rounds and one row for each worker. With four workers and quick rounds, 92 rows were under way, and 129 are allowed. Windows that ignore time are caught |
| `rollbook exec` passes on interim responses | The relay now sends its own, and only their timing was tested | An agent that takes them reads one from its socket and then its reply. Any other reads none |
| A rewind may get 503 `sending` | Any rollout's send excused it, for 10 s after its socket had ended | Only a send of the rollout or the call that the answer names, which lasted through the rewind's wait. It gets 10 s only if a checkpoint met it, and otherwise 3 s |
| A shard goes down to fewer copies | In a story that resizes, any drop passed | The hosts that were not draining must have been just those, since the shard last grew. Ten calm stories now resize too, and a leader that shrinks early is caught |
| A call ends a hold's wait at once | It ran only at 2 ms a hop or less | At 10 ms a hop it has a script of its own. The request may then be too old to prove its client, so the limit is the next probe |
| A late agent in a second cluster | The simulator starts none before that cluster's first restore, since the oracle has one timeline 1 | A real cluster serves calls, loads and restores, and none of those calls is left |
| The outside probes | They ran with no quarantine | They run with the default, and each host's record is cleared between probes |
| The default of 24 shards | Only the drills and the manual had it | So have the outside runs under faults, growth from one host to three, and a load into a new cluster. Runs that must reach compaction keep two shards a host |

## Left as they are

| Change | Why it is sound |
| --- | --- |
| Most tests of real clusters have no quarantine | They share clusters and call any worker. The drills, the fault matrix and the outside runs have the default |
| Tests of a load that goes on after its restore are gone, from `archives`, the upkeep scripts, the hunts and the probes | So is that state. Damage now shows before any restore, and a directory that an upgrade caught in it is a kept fixture |
| Tests of `after::` ids are gone | One test asks the same of the rule that replaced them, for ten kinds of request |
| The relay's tests of a worker's keep-alives and error events are gone | A worker sends the relay neither. The relay's own have tests |
| Nine hunts have scripts or leaning shapes | Each must still fail by the same check, and pass without its bug |
| The drill at scale ignores redirected tries when it checks that a rollout keeps to one worker | The cluster chose those workers, not the drill |

## Traced

| Failure | Cause |
| --- | --- |
| Seed 1449 at `c4c7dd4b`: a reply "was sent, and is not in the ledger" | The oracle's. A request behind a tunnel outlasted its agent, and reached the model 41 ms after the last listing. The audit now waits until no request is on its way or at a worker, so one that hangs there fails too |
| An outside forgery, `miss_an_open_call`, went unnoticed | It called every hold `working`, and hoped that one had met a long reply. It now puts a hold inside such a reply |
| Just after a start, a host's released rollouts "cannot be read" | The product's. The reader's worker had yet to hear that the host had joined. It now reads the run's record first |
| A late request: "1 of its 1 replies" | The test's. Its agent exited, and the relay ended with the sandbox before it had given the last receipt. So that reply was in doubt, in 6 runs of 12 on one core. The agent now waits |
| An unsaved checkpoint was never counted as just one | The test's. Its second cluster came to the archive last, and so took the run, and every later save failed. It had passed only by reading the count too early |
| The outside `forks` run, seed 61001: generations named no rank | The check's, 4 times in 4 on half a core. Its 8 s began when a power cut's processes were started, and they took up to 14 s to serve. Workers then named ranks within 2.3 s. They now get 5 s from when they serve |
| A calm story that resizes: a save got 503 | A second host had been added and had yet to join, so none could show that the archive is shared. The oracle allows that answer just then |
| An outside story, seed 844: an ended rollout trained on a reply that its agent lacked | The product's. An agent from an older snapshot was replayed a reply that an earlier agent had gone on from. `"latest"` took that request for a late try, and so acked the earlier agent's last reply. It is now refused |
| A second retry was not replayed | The test's. It waited for the fate `delivered`, which a restored call has before its replay is settled |
| The same run: a link was unresolved | The model of the check. It had answered one prompt with `g2` and `g22`, and a history with the first may be a cut of the second. Its numbers now have six digits |
| Seed 1394 at `77b93b8e`: a checkpoint held a call that no client took | The product's. A given-up request came late through a tunnel, and `"latest"` acked it though it had no receipt. Beside any call that it does not lead to, that is now refused, unless the relay named it |
| A sandbox that died in a save was in no later save | The product's. A save between the death and the rewind saw no failure, so the next was a whole period away. A rewind now brings it forward |

## Three looser rules of the drill

Each came with the tracing of a violation at 100,000 rollouts. Someone who wrote none of them read them after [the seventh run](hundred-thousand.md#a-seventh-run) had passed. That record was not checked by the old rules, and is gone.

| Rule | How it is looser | Did that pass rest on it? |
| --- | --- | --- |
| A call that the model finished before the reopening is held (`bf5daaed`) | It is stricter where a row shows that its worker had the reply in time. But with `--outside-faults`, a reply that its worker left unread is now never judged, even far from any fault. Before, it was if that worker held a later one. **That is wider than it needs to be:** only times near a fault should be excused | It may have. 9,406 calls were "near a fault, not judged" |
| No reply is sent long after a retry or a cancel (`13077ac7`) | Its allowance grows with the delays inside a pause, and a retry that another worker refused does not count. Such a reply still may not be a second row | Unknown. The product's fix passed the old rule on starved workers |
| No call waits over 30 s (`540b8eb2`) | A failed call's wait is split at the time that its row gives | No. It excused none |

### The first two, made strict

**A wrong guess above.** `drill scale --outside-faults` probes the workers and records each outage, so the blanket excuse never applied to `reach`. Its 9,406 calls were near a recorded fault. But a rack that never returns was a fault until the run's end, and any fault excused every worker. So from the rack's loss on, no rule of timing was applied at all. The count did not tell its three causes apart.

| Rule | It allowed | Now | The forgery that passed |
| --- | --- | --- | --- |
| Near a fault | Every call, for as long as any worker was lost | That worker's calls. Others' only in the first 30 s, which is the longest that a call may wait, and around its return | A call is kept from the model for a minute, 100 s after another worker went |
| A timed run fails if a checkpoint is refused with no fault near | Any refusal after a rack's loss | The same 30 s | A pause outlasts its limit 40 s after a host went |
| Unread, with no times of faults | Everything | Only if its worker took in no later reply, or this one came after the commit had answered, as before `bf5daaed` | A worker holds a later reply, and sends this one with it |
| Unread by a busy worker | Any delay, if the worker read anything else | A second more than that worker was late with the others | One reply lies for 60 s while others are read at once |
| After a cancel or a retry | The worst delay of any call, twice over | The same until the ledger has answered it, and then 4 s under any load: a permission's 3.5 s, and the packet's way | A reply comes 7 s after its cancel was answered, while calls take 10 s |
| After a retry, inside a pause | The worst delay at any worker | That of the try's worker or the retry's | Only a third worker is slow |

Someone who wrote none of this then found two corners that it had loosened, and that a fault anywhere still excused a reply after the ledger had its cancel. Now only a fault of its own worker does, and none if the reply was made after the cancel's answer.

One old rule stays out: that a worker which holds a later reply must hold an earlier one, though its row shows that it had not read that. [No such order is promised](bugs/unread-replies-taken-for-held.md). Each verdict now counts what it did not judge, by reason.

## Three looser tests of the simulator

| Test | What had changed | Measured | Now |
| --- | --- | --- | --- |
| Pauses and slow spells do not wear the shares down | At most 20% of calls moved, where it had been 12% (`998dee16`) | Over 20 seeds, the last 12 s moved 4.7 to 15.9%, and seed 0 was the worst. The rule before that commit moves 3.8 to 13.2% in today's model, so one seed cannot carry that limit. The mean over all four pauses did rise, from 7.0 to 8.8%, at the same p99 | The mean of five seeds must be under 12%, and each under 20% |
| A slow keeper hands leads over | It was five times as slow, where it had been four (`972b3356`) | That is harder on the product, and easier for the planted bug. At four, p99 over six seeds is 0.08 to 0.23 s, and with no hand-over 0.21 to 1.17, which overlap. At five it is 0.08 to 0.26 against 0.98 to 1.50 | Both run. One seed in six is over the limit of 0.25 s at five, so a new deal may fail it |
| A worker that was just killed closes no gate | It went with the roll call that it tested (`6016d264`) | It held only after a failed checkpoint. Now a look follows that at once, and a kill after any look closes the gates until the worker is evicted: a prepare is refused within 0.22 to 0.57 s | A worker killed before that look closes no gate, with the old plant. One killed after it may close them for under 1 s. That much is lost, for [a prepare of one round](standing-watch.md) |

## Five changes that nobody else had read

| Change | Verdict |
| --- | --- |
| Workers get 5 s from when they serve to name ranks (`9c963401`, `880c5d50`) | **Wider than it needed to be.** The excuse lasted until the last struck worker's first call, with no bound, and covered every worker. It now ends 30 s after the restart at the latest. Starts have taken up to 14 s |
| A crowd's 90 s count from when the model may answer (`25f115ee`) | Sound. The old clock ran while the probe itself held the generation. The 30 s to the model or an error are counted as before |
| A save's 503 while a second host has yet to join (`8a4dd7a5`) | Sound. It excuses one message, and only while the run's own record has several hosts and workers on one |
| Any of four seeds may show a starved keeper's bug (`98dda059`) | Sound today: all four pass without the bug, and all four fail with it. The test itself runs only the first without it |
| A signal that another thread takes (`7ff6d210`) | Sound. It failed 3 runs of 3 without the fix, and passed 3 of 3 with it |

## Since `7ff6d210`

Someone who wrote none of them read each change to a test, an oracle or a check of the drill. Those that only add a test, or remove the mark of an expected failure, are not listed.

| Change | Verdict |
| --- | --- |
| The drill excuses a call only by a fault or a load that could reach it (`6f50df15`) | Stricter, but for two corners, which `7b3222e4` closed. A fault near a call's sending excused it, where only one near the pause had. And one late read just after a reply was made excused a worker that then read nothing for as long |
| Shedding, levelling and a prepare after a kill (`eca360fe`) | Each keeps its last limit, and gains a closer one or another case |
| A worker that answers in 40 ms is not quarantined (`69f3de80`) | The requirement changed on purpose. The new test allows no failed call, and no checkpoint over 1 s. Every other bad host must still go out |
| Other workers are found over HTTPS (`220e8257`) | As strict, and with real certificates in place of mocks |
| The tests of `rollbook exec` start a session (`16f91313`) | Sound, since that is how they avoid being taken for a container. Trying each signal in one showed a new bug: real-time signals and `SIGTSTP` no longer reached the agent |
| Real engines run on a stand-in model, and a trainer's error is sought in all of its output (`6f021861`, `f7b14c83`) | No assertion changed. The stand-in has GPT-2's architecture and replies learned by heart, so it shows less |
| A paused SGLang, and a sample that is slow to build (`ac1b9ed3`, `543e2234`) | The first old test asked for a wrong answer. The second is now two halves, and the old whole passed 3 runs of 3 on the fix |
| A starved worker's deadline is 18 to 19 s, and was 22 to 23 (`b4606d44`) | It follows the new rule, and a new test holds the 30 s on such a loop. A busy worker's is still 29.5 s |
| The faulty proxy's violations are scripted, and a damaged frame is given time (`a481cc16`, `dca4e6e8`) | The same assertions. The first must now hold for the scripted agents alone too |
| The drill judges a reply after an answered cancel near a fault (`b88babe3`) | Stricter, but for one corner: a fault of its own worker up to 10 s after the reply spared it the 4 s rule. `1e937701` closed that |
| A fork that races its checkpoint is judged by that checkpoint's listing (`b88259d1`) | Stricter. Such a child was not judged, so a forgery went unnoticed |
| A file off loopback must choose `https` (`88543dba`) | The requirement changed on purpose. A cluster from an earlier `init --no-https` now needs a line in its file |
| The oracle skips a copy whose book is being folded again (`9d1afc0f`) | Looser in principle. In 251 seeds it skipped none of 3,050 copies |
| Two scripts see a new fold elsewhere (`eb9fdb39`), and a plant's text follows its code (`c78f839e`) | The same assertions, seeds and symptoms |
| SGLang's mask may lack its last tokens (`9c3588a1`) | **Looser,** by tokens whose probabilities sum to under a millionth. The cause is inferred from SGLang's source, and was not reproduced on it |
| A reopening starts 4 calls a turn while held replies are unwritten (`28f2bb23`) | It follows the new rule. The order is still required, and the old count has its own test |
| Retries that waited 40 s for a reply that was already begun | **Refused as proposed,** since it counted them as within 30 s, which the record cannot show. One that meets two pauses is now counted as not judged, and any other is still a violation |
| `older_kinds --later` acks the reply that must be trained on | The check was wrong: since proofs, a last reply that nothing proves is left out. It failed four expectations on each release that has proofs, also when that release opened its own data |

## The clocks at 100,000

One run gave `clock_error_ms` as 5,894. Each machine takes the quickest exchange with the trainer in every 5 s, and in one such span even that took 11.8 s, so a loop was blocked. The drill used its offset all the same, which could move that machine's times near that moment by seconds. Every rule that compares a client's time with a pause's could then err either way. We do not know which machine it was, or when.
An exchange is now dropped if another gives a closer bound, allowing a drift of 0.1%.

## Retries that needed no model

Two of that run's six waits of over 30 s were retries whose replies had been begun for an earlier try. Each was sent as a pause began, and got its reply 40 s later. The drill splits a long wait at the generation, but cannot if that began before the request.
I first gave them only the part after the model, which would have passed both. A reviewer refused that, since no time shows that they were not queued at the gate. Now one that met two pauses is counted as not judged. The other met one pause, and stays a violation. That run failed the rule that it was run under.

## The simulator with the settings that users get

An outside reviewer, a model, found that none of 2,883 seeds with faults had the default quarantine, and none checkpointed as `Runner` does. No simulated worker shed calls, and every request claimed not to have waited.

Now over 70% of them have the default. Two in five have receipts, `each`, `wait=False` and the real limits together, and one in twenty has 12 to 30 agents. Workers shed, and a call's wait counts from when it reached its host. A test keeps the first two shares.

| What that showed | Outcome |
| --- | --- |
| 3,150 ordinary seeds, and 1,117 that go back | No lost data and no wrong answer |
| Seed 1928: a call was shed to a rack that had been lost 0.7 s before | A redirect cannot know that. The story now retries such a call once, as an SDK would, and the retry must succeed in time |
| A story that goes back, seed 716: leads were uneven after 90 s | The manual lets a starved keeper rest for 120 s. The story waits that much longer, once, if a keeper is resting |
| A host that runs 8% of the time is not quarantined if its clients follow redirects | [Fixed](bugs/a-stopping-host-is-spared.md) |

**Scripts have the default too.** At first nine of them missed a limit on time or throughput with it. We blamed the default's timers, but most of the cost was examinations. No limit was changed.

| What failed with the default | Cause | Outcome |
| --- | --- | --- |
| Four scripts on keepers that are short of CPU. One lost over half of its goodput | The product's | [Fixed](bugs/a-late-keeper-examines-without-end.md) |
| Two of those still failed, and one lost its leader | The simulator's. A keeper's callbacks counted as its loop's CPU time but not as its process's, so a busy keeper seemed starved | They count as both |
| On narrow links, refusals took 2.1 s against a limit of 2 | The simulator's. Each message took a whole turn of the link, so an examination's small ones held up a connection | Small messages share a turn, as in TCP. Refusals take under 1 s. Examinations still lengthen a burst there from 12.5 to 13.5 s |
| A listing took over eight times one rollout's read | Chance. That read takes 18 to 95 ms with either setting | It is compared with eight reads |
| Saves and copies did not yield to a late leader's calls | It handed over its lead, as it should | These scripts name `quarantine_s = 0`. So do those of a learner at 4 ms a callback, which took 12 s with the default even with no budget |
| A plant no longer made a worker flap | A quarantine is a second guard against that | That plant names `quarantine_s = 0` |
| A worker that nobody could dial did not say that it was cut off | It had been lost three times, and said that it was quarantined | A quarantined one must say that instead, and still refuse at once |
| With the new draws, a story's leads were uneven after 90 s | A keeper had handed one lead over until its rest had doubled to 120 s | The story's one longer wait for a starved keeper now covers that rest too |
| An expected failure, of holds that lapse late | One was so late that its call got `ledger_unavailable` | That counts as the same known bug |
| Scripts that release every quarantine at their end | They gave a worker's name for a host's | They give the host's |

## The simulator's loosened checks

| Check | Now |
| --- | --- |
| The oracle imported seven of the protocol's constants | It has its own, in `oracle/limits.py`, and a contract forbids the import. A hold's default limit is no longer patched to the value that is expected of it |
| Three kinds of known bug were only counted | None came up in those 4,267 seeds. Each still has a row in the known issues, for bare SDKs, and two were already counted only with a shared key or none. A link to an equal call is now judged too, unless its agent outlived a restore or a rewind, or the trainer abandoned a call |
| A row that a rewind may have freed | Any rewind that had no answer yet excused it. Now its shard must have confirmed that rewind, and a worker that writes the reply afterwards must have left the roster |
| An adoption after `ledger_unavailable` skipped the rule on interruptions | Only if the generation had finished before that error, which is the case that the manual promises |
| 0.5 s for a receipt, in one excuse of an ambiguous link | Sound, since a worker waits longer than that for one. But it now ends as soon as the ledger has answered the receipt |
| A copy that is being folded again was skipped (`9d1afc0f`) | The audit waits for the fold, and then compares it |
| No late agent before a second cluster's restore (`25967ec7`) | Put back. The oracle gives that cluster's first timeline a number of its own. Of 112 second clusters, 10 served such a call, and none kept one |
| A starved keeper's plant, on any of four seeds (`a93c15f3`, `98dda059`) | Both of seeds 1 and 2 must show it. Five of six seeds lose their goodput, and the sixth its checkpoint |
| `test_a_standing_jam`'s plant, on any of four | Seed 1 must show it. The bar was too low to tell: 16 runs served 122 to 130 calls with the fix and 75 to 113 without, and it was 97. It is now 115 |
| Levelling waited longer (`a538c85d`) | Three late seconds are the rule, so the old 6 s cannot come back. The hand-overs themselves are now timed: the first within 5 s, and the third within 7. The two other scripts must have moved leads after 6 s, where they had 7 and 12 |
| A free save's 50 steps, once 90 (`400836e5`) | 400. It takes about 500 |
| A paused sandbox's commit may take 3 s, once 2 (`a5bd05ec`) | The proof is a probe after 1.5 s, and probes come every second, so 2 s cannot come back. The commit must now also end within 0.45 s of that probe |
| A seed may move 20% of calls (`998dee16`) | Each must move under 12% over its four pauses. Eight seeds moved 6.8 to 11.7% |
| A CPU quota left the list of bad hosts (`69f3de80`) | Left as it is. Such a host must keep its calls, and its checkpoints took up to 0.63 s of the 1 s allowed |
| Small sweeps accepted rarer events | Stories that go back and those of ranks need each event in 8 seeds of 900 and of 300, which is about the old rate. One event of each still needs only 3. Just 4 seeds of 300 and 5 of 190 reach them, so the old rate would fail by chance |
| A killed worker may close the gates for 1 s | Left as it is, as the price of [a prepare of one round](standing-watch.md) |
| Two plants that removed a second guard too | Each first guard now has a script that fails without it alone. So has the shard's guard behind the second |
| `core/test_verdicts.py` cancelled where it had finished | It does both |
| `core/test_resume_choice.py` had no case of an earlier release | Sixteen, in which no date may decide |

### Scripts that passed by luck

| Script | Cause | Outcome |
| --- | --- | --- |
| A worker that answers in 80 ms | The product's | [Fixed](bugs/a-worker-below-the-bar-is-quarantined.md) |
| Large packets that are dropped one way | The product's | [Fixed](bugs/a-close-ignores-the-detour.md) |
| A bad cable | The product's. I first took it for the dice's, and tried two evener ways of dropping packets, which did not help | [Fixed](bugs/a-bad-cable-passes-by-luck.md) |
| A copy that fills below its pace | The product's | [Fixed](bugs/a-copy-fills-below-its-pace.md) |
| Four in `test_readiness` | They slept by true time for limits that clocks count which run 15% slow or fast | They go by those clocks, and the lost worker's reply comes at the very end of its lease |
| `test_batches` | A drawn generation ended before the prepare | Its length is set |
| `test_held_replies` | The plant shows only if one of two copies takes over | That one does |
| `test_stalled_shard` | It divided about 2,000 commands, most of them the worker's own, by a drawn number of calls, 13 to 24 | It bounds their total, at what the old limit came to |
| Three in `test_space_scripts`, at seed 40 | A compaction that had begun before the script stopped it. And with quick disks, offloading all that was stored passed for a log that runs away | The first waits for it, and storing lets offloading keep up. Seeds 33 to 44 pass |
| A new copy yields to a late learner | How much there was to copy was drawn | It is 120 rows, which take 13 to 16 s against a bar of 10, and 2 to 3 s with the plant |
| Stolen time counts as load | Its timers were 10.5 ms late on average, against a bar of 10 | They are 14 ms late |
| A slow keeper hands leads over | The product's, and **open.** A keeper that is just short of CPU is late only in spells, and gives nothing away until one lasts 3 s. At four times as slow, p99 then stays near 0.27 s in about one run of eight. Two late seconds in three might cure it, but three in a row is what stopped leads from going back and forth at 100,000 rollouts, which no test here can show | That case is replaced by an expected failure with set spells. At five times as slow, p99 is taken over 9 s in which no lead moves |

## Since `a319268f`

A reader who wrote none of the changes found these looser. Their outcomes replace what the tables above say of them.

| Check | What had slipped | Now |
| --- | --- | --- |
| A deletion finds rot that came after a slow reading | The expected failure passed once its test set the 30 s to 0, and its row went | The old test and its row are back, with those 30 s. The patched one has a name of its own |
| A slow keeper hands leads over | Nothing ran four times as slow, and nothing bounded when calls were prompt again | The old test runs beside the new one. It passes, but one of its four cases failed in one of three other deals. That is the known issue of late spells |
| A story's wait for a resting keeper | Any resting keeper excused any lack of progress, for 120 s | The clock stops only while a keeper rests and uneven leads are all that is wrong, for 120 s in all. The old form also left seed 3487 just 0.3 s for the rest of its story |
| A call that is shed into a lost rack | Only its retry was timed | Its 3 s count from the first try. The retry stays, since a worker can go just after it has answered, and the simulator's redirects ask nobody. None of 413 stories with racks needed it |
| A starved keeper's plant | A refused commit counted as catching it | Only lost goodput does, on seeds 1 and 8. Those were chosen because they pass without the plant. Seeds that do not have an expected failure and a row |
| A stalled shard's commands | Their total was bounded, however few calls were drawn | There are always 23 calls, and the limit is 100 for each again. It passed in ten deals |
| A host that keeps stopping, with clients that follow redirects | No wait was bounded | [The product was fixed.](bugs/a-stopping-host-is-spared.md) It must be out within 30 s, and a checkpoint then take under twice as long as usual |
| The drill's nine in ten | A reply within a second of its retry or cancel, and a request sent as the gate closed, counted as judged | They are no cases. In the five kept runs they were up to a quarter of a rule's cases, and none of the rest is unjudged |

**The two sleeps in `test_space_scripts` hide no bug of the product.** Without them, one script fails at 2 seeds of 30, since compaction does not wait for room. No compaction had begun early in either, which is the cause given above. Some shard's first segment had only 1 KB alive, which fitted in the 20 KB that were free, so going on was right.
The other failure, a log that seems to run away, did not recur. After a store, offloading adds up to 1 MB with no call, which can pass that check's limit. In ten runs the log then did not grow for 20 s.

**A new bug.** Those 413 stories showed that [a late word can abandon a replay that was read](bugs/a-late-unread-word-abandons-a-replay.md). It is open.

### Read for the first time

| Change | Verdict |
| --- | --- |
| Pins in the run's record, and a full archive (`971496a0`, `3451d029`, `02516b82`) | Stricter. The model gains late copies and moves. The day of restores now ends an epoch at each step, as a commit does, and the other case has its own test |
| Images and forks (`1766f29b`, `267c3349`, `d92eb8d6`) | Stricter. The old test of a placeholder asserted the bug |
| Slow links and unfit hosts (`1c6eb685`, `631cb33e`, `9f142f00`, `3d5ed51c`) | An expected failure became a passing script, and a new one took its row |
| A takeover in an old store (`a6073f13`, `8da15a41`, `74c53daf`) | The first only adds tests, and the last only waits for a file. The second changes no test, and adds none for its own race |
| Scripts have the default settings (`f8fb49bd`) | No limit changed. Those that keep `quarantine_s = 0` run as before. A learner's case at first ran with the default, where it passed with no budget, and that was put right. A cut-off worker may say that it is quarantined only if it is |
| A sandbox's output (`68bdc9ff`) | The fix was taken back, and so its expected failure and row are back. A snapshot's test now appends to `/dev/stderr` |
| An export stops no restore (`1737397e`) | The requirement changed on purpose. The old story is an expected failure again, and the 503 is still demanded for an archive that the run began in |
| Adoption after a cut, and the relay's note (`c3ee2477`, `f1b23698`) | The requirements changed on purpose, and each has a test of its other side. A relay must note no reply that was left unread. The oracle no longer lets a keyed retry adopt with no checkpoint (`ee97200b`) |

## Still looser than at `55e4f30f`

This list comes from the reviews above, and not from a fresh reading of every test. Checks that were added since then and later eased are only in the tables.

- A story waits up to 120 s longer for even leads while a keeper rests.
- A call that is shed into a lost rack may fail once, if its retry is in time. No simulated worker shed calls then.
- The oracle counts one more known bug, and does not fail on it: a replay with no receipt may be `abandoned` if its first try was left unread.
- The oracle allows the adoption of a finished reply that got `ledger_unavailable`, which the manual now promises.
- `fork.no_source` must come up in 3 stories of 900, where it was 1 of 120.
- Nine planted bugs and `index_keeps_old_keys` need a script or a leaning shape. Plain seeds are no longer shown to find them.
- A host on a CPU quota need not be quarantined. It must keep its calls instead.
- The scripts on small disks store their rollouts more slowly, and one first waits for a second.
- The drill allows a held reply after an earlier one that its worker had not read, since no order is promised. It allows a reply after a retry that another worker refused unread, if the agent then took that reply.
- The tests of real engines and trainers run on a stand-in model, which shows less.
