# One request's template changes other rollouts' prompts

**Found by** a model testing limits and bad input from outside.

**How it showed.** After one call whose own `chat_template` refused a late system message, that worker sent other rollouts' late system messages as the user's
text.

**Cause.** The worker remembered what was refused for all requests alike.

**Fix.** It remembers that for each model, template and set of template options.

**Cost.** While anything is remembered, each request is parsed once more.

**Test.** `tests/habits/test_system_messages.py`, `test_what_one_template_refuses_changes_no_prompt_of_another`.
