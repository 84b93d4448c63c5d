# 100,000 rollouts on 32 hosts

**The question.** What breaks first at 100,000 rollouts, with racks, five etcd members, the new admission and eight ranks of readers? None of those has run on over 16 hosts.
The load is 12,500 calls and 3 GB a second, so it needs 32 hosts and 14 machines of agents.
