# Which replies get a break

A save aborts a long reply, and the worker then does what the chat endpoint would have done for the rest. The trial before a break refused only what was known to be unsafe.
A model testing from outside found five options of the engines under which a saved reply came out otherwise, with no fault and at the default settings.

| Option | Verdict |
| --- | --- |
| Add those five to the list of unsafe things | Each release of an engine brings more, and each is a wrong reply until someone finds it |
| Stream every reply from its start, and never break | Short calls would pay for it, and SGLang's chat endpoint streams no ids |
| Save only in token-in mode | It gives up saving for the usual setups, which are right |
| **List what is safe, and count the rest as unsaved** | An unknown field or parser costs saved tokens, and never a right reply |

`known_settings.py` lists the request's fields, `sglang_parsers.py` SGLang's parsers, and `named_templates.py` its templates. vLLM needs no list of parsers, since its route for parsing is given the request and the prompt.
SGLang's other options are not listed: it has hundreds, and only strict thinking is known to matter.

An update's abort comes whether it is safe or not. A reply with an unknown field then goes on, since engines ignore most such fields and a new draw would favour short replies. One with an unknown parser or template starts again.

`tests/engines/real/test_cuts.py` compares every listed reasoning parser with SGLang's own, on all texts of three marks or words. It also cuts greedy replies at every token on both real engines.
The tool-call parsers are listed from reading SGLang's source, where the route and the chat endpoint share them. Only `qwen` was run with a model.
