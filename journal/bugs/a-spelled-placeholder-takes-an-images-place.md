# Text that spells `<image>` takes the next image's place

**Found by** an outside tester, a model.

**How it showed.** On vLLM with SmolVLM, a user turn that quoted some SVG got the later image, and the sample had 129 image tokens for 128.

**Cause.** Once a history had an image, a placeholder in any user turn was taken as meant to place it. Token-in mode also rendered new turns with their spellings unchanged.

**Fix.** Only the message that has an image may place it, and only if the server then adds no placeholder of its own. Three requests to `/tokenize` show that, for each call whose history has such a message. Token-in mode renders the body that chat mode would send.

**Tests.** `engines/test_spelled_tokens.py`, `test_a_user_may_say_where_an_image_goes` and `test_an_image_has_one_placeholder_whether_or_not_the_server_writes_its_own`; `engines/real/test_images.py`, `test_token_in_mode_keeps_one_sample_on_any_worker_whatever_the_text_spells`.
