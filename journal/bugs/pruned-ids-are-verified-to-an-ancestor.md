# Pruned ids are verified to an ancestor if replies are short or many

**Found by** a model testing the core from outside.

**How it showed.** With replies of three ids, every link was `verified` to the first call, and a restore dropped nine of ten. With the first of 20 samples, it was verified to the grandparent.

**Cause.** Only the latest 16 replies of four ids or more were looked for in the rest of a prompt. Where the search could not look, the longest prefix won.

**Fix.** Every reply under the longest match is looked for, however short. If there are over 4,096, or the search would cover over 128 MiB, the link is `unresolved`.

**Cost.** A fork loses its link if it forks from that far back, or if its prompts end in no fixed header and its new turn happens to have a short reply of the same thread.

**What failed.** At first a short reply counted anywhere, and a tester's die that showed "4" cost a restored agent its link. Asking that it follow the header that ends the prompts then gave a wrong link
to two players with a header each. Now it is passed over only where nothing but that header comes after it.

**Cut replies.** Random stories then showed the same wrong link where every later reply was cut, and so had no end to be found by. Now a whole turn behind the three to five ids that open a reply also costs the link,
if some call has gone on from the longest match. Wrong links fell from 219 to 75 in 26,822 stories, and no other story lost a link. A loop whose harness writes turns for the model [can lose one](harness-turn-costs-a-prompt-of-ids-its-link.md).

**Short headers.** That left templates with fewer than three fixed ids, and prompts whose last ids agree only because of a reminder that the pruned turn has lost. The end token now tells. If every turn ends in it, the header is what follows it.
If only the model's turns do, any further one is a reply. It counts as an end token unless a stop string ended the reply, or most other replies end otherwise. Wrong links fell from 29 to 11 in 20,000 stories.
The price is a fork's link, if replies end in a common id with no stop string reported and its new turn has that id. See `test_nor_is_one_behind_a_header_of_one_id`.

**Still open.** A loop that cuts a reply, appends no end token and prunes the turn before it leaves only the header, which any text may have: `test_nor_is_one_that_has_lost_its_end_token_too`, in `tests/core/test_id_turns.py`, is expected to fail.
It has two runs that send the same, in one of which the ids are all a tool's output.

**Test.** `tests/core/test_changed_histories.py`, `test_pruned_ids_with_very_short_replies_are_verified_to_no_ancestor` and the one after it.
