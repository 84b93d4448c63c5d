"""A small agent for the trainer examples: three turns of chat, rewarded for short answers."""

from openai import AsyncOpenAI

from rollbook.trainers import Episode, Outcome

TURNS = 3


async def agent(episode: Episode) -> Outcome:
    prompt = episode.task.get("raw_prompt") or episode.task["prompt"]  # verl's name, and TRL's.
    state = episode.restored or {"messages": prompt, "lengths": [], "calls": []}

    async def snapshot(checkpoint: str):
        return state  # An agent in a sandbox would return the id of a snapshot of it.

    episode.snapshot = snapshot
    async with AsyncOpenAI(base_url=episode.base_url, api_key=episode.key) as client:
        model = (await client.models.list()).data[0].id
        while len(state["lengths"]) < TURNS:
            reply = await client.chat.completions.create(
                model=model, messages=state["messages"], extra_body=episode.sampling
            )
            text = reply.choices[0].message.content or ""
            state["messages"] += [
                {"role": "assistant", "content": text},
                {"role": "user", "content": "Say it in fewer words."},
            ]
            state["lengths"].append(len(text))
            state["calls"].append(reply.id)
    return Outcome(reward=-sum(state["lengths"]) / 100, last_call=state["calls"][-1], used=state["calls"])
