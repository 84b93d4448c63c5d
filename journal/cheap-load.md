# A cheap stub and cheap agents

On 16 hosts the stub took 5.9 ms of CPU a call, a third of all that the hosts spent, so timed runs partly timed the stub.
Most of that was reading and rendering the prompt. In timed runs, 99 agents of 100 now send an outline of their messages, from which the stub and the checks both compute the tokens.
