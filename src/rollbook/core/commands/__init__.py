"""What a worker asks of a shard, and the answers. Every command is safe to repeat, delay or reorder.

Each module here has the commands of one job, and all are used as `commands.NAME`. A new command or answer
must also join `Command` or `Answer` below, which are what the two ends decode.
"""

from rollbook.core.commands.archiving import *
from rollbook.core.commands.base import *
from rollbook.core.commands.calls import *
from rollbook.core.commands.checkpoints import *
from rollbook.core.commands.listings import *
from rollbook.core.commands.rolling import *
from rollbook.core.commands.rollouts import *
from rollbook.core.commands.tracing import *


class Answers(Message):
    answers: list["Answer"]
    strained: bool = False
    """The leader is short of CPU. It then answers even a single command of a call in this way."""


Rolling = Hold | Release | FindHold | Overrule | ListUncut | ReadProgress
Inquiry = TraceCall | TraceRollout
PagedQuery = ListCalls | ListRollouts | ListOutlines
Query = (
    ListDoubts
    | FindSeal
    | (CountWithout | CountTries)
    | ReadAncestry
    | (ReadLatestRows | ListLive)
    | ListReplies
    | PagedQuery
    | ReadCalls
    | ListEndings
    | ListOverviews
    | ListPlaces
    | ListBlocks
    | ReadBlock
    | ReadTombstones
    | CountLoaded
)
Page = CallPage | RolloutPage | OutlinePage
Change = Arrive | Record | Settle | Batch | Declare | Delete | Exclude | Seal | Import | Freeze
Saving = SaveTokens | TakeUpTokens
Opening = Start | Retire | Rewind | FindHistory | Fork
Command = Saving | Change | Opening | Begin | WriteOff | Rolling | Query | Inquiry | Attach | ReadPiece
Answer = (
    Done
    | Refused
    | (Withheld | Holds | Unsettled | UncutPage | RollReport)
    | Generate
    | Keep
    | Chunks
    | Replay
    | Answers
    | Wait
    | (Declared | RetiredRanges)
    | Rewinds
    | (History | ForkOutcome)
    | Doubts
    | ShardSeal
    | Counted
    | PieceData
    | Page
    | EndingPage
    | OverviewPage
    | PlacePage
    | LivePage
    | Replies
    | Blocks
    | BlockPage
    | TombstonePage
    | Scanned
    | CallTrace
    | RolloutTrace
)
