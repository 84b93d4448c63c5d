# A call's time at the model lost a millisecond

**Found by** CI, once, in the check from outside.

**How it showed.** A row had `generated_s` 0, and so ended 2.3 ms before the model had its request. The check allows 2 ms for rounding.

**The cause.** The loop's clock counts whole milliseconds. As floats, two readings that are 1 ms apart can differ by 0.000999, and `int` made that 0. With the clock's own rounding and that of the start, the end could be 3 ms early.

**The fix.** Both figures are rounded to the nearest millisecond, so the end is within 1.5 ms. No rule reads them.

**The test.** `test_a_clock_that_counts_milliseconds_loses_none_of_them`, in `tests/core/test_efforts.py`.
