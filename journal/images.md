# Images with exact tokens

**The problem.** A sample listed its images, but every adapter failed a try that had one. And in token-in mode an image sent the call to the chat endpoint, which tokenises past replies again.
With SmolVLM-256M-Instruct on vLLM 0.36, that split both test rollouts into several samples.

## The adapters

A trainer needs pixel values that fit the placeholders in the engine's tokens.

| Option | |
| --- | --- |
| Record the engine's own tensors | Megabytes for each image, in three copies. Only vLLM's renderer gives them |
| **Give the images to the trainer's processor, and compare its count of image tokens with the sample's** | Chosen. The job stops at a difference, since every other try would have it too |

The count does not show that the pixels are equal. So an image is opened as vLLM opens it: upright, and on white where it is transparent. Nothing shows that SGLang does the same.
Only `data:` URLs are opened. A link may show something else by then, and the usual loader also takes a file's path, so an agent could choose what the trainer reads.

TRL keeps one list of images for a row, and our row may hold several samples. The list remembers which are whose.
In `tests/engines/real/test_images.py`, TRL's logprob of every trained token is within 0.02 of the engine's, in rows of several samples and with one half-transparent image. That holds within sampling masks too. verl's and slime's fields are from their sources, and were not run.

## Token-in mode

Only the engine knows how many tokens an image takes. vLLM's route for ids takes a prompt with one placeholder for each image, and expands it. But the ledger has the expanded prompt.

| Option | |
| --- | --- |
| Run the model's processor in the worker | It would need torch, and a copy of the engine's settings |
| Shrink the parent's tokens back to placeholders | Each family expands otherwise. Some add row markers, and some merge the line breaks around them |
| Store the short form in each row | A new field for what is only a saving |
| **Keep the short form beside the cached parent, and add the server's short form of the new turns** | Chosen |

The reply is then a continuation from no tokens, so aborts, saves and parsers work as they did for images. Its prompt is always the engine's own answer, so a mistake here can only split a sample.

What it costs, and leaves:

- A call takes three more requests of one token, and a rollout's second call a fourth. One of them encodes the new images a second time. We have not timed that on a GPU.
- A worker that lacks the parent in its cache has the server render the history in both forms. Each turn that differs between them is then swapped in the parent's tokens. If one is not found there, as in a format with no end token after a user's turn, the sample may split once.
- A template that numbers its images would begin at 1 again in each turn.
- On SGLang, whose continuations with an image go as text, such calls stay at the chat endpoint. So do those with a presence penalty.
