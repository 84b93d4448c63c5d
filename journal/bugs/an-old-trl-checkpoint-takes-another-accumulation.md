# A TRL checkpoint of 0.4.0 was resumed with another accumulation or group size

**Found by** the project, which had listed it as left open.

**How it showed.** The resume was not refused, though it [misplaces prompts](trl-resumed-with-another-batch-size.md).

**Cause.** That release's file has neither number.

**Fix.** They are taken from `training_args.bin`, which transformers writes beside it. The pickle is scanned, and never run. A checkpoint whose copy of that file was deleted is still not checked.

**Test.** `trainers/test_real_trainers.py`, `test_trl_refuses_another_accumulation_or_group_size_for_a_checkpoint_of_an_earlier_release`.
