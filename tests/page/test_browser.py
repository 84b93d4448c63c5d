"""The status page in headless Chromium, against a real cluster."""

import re
import shutil
import subprocess

import pytest
from playwright.async_api import async_playwright, expect

from rollbook import Rollbook
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.http import bearer, fetch
from tests.support.scene import Scene
from tests.support.tools import missing
from tests.support.waiting import PATIENCE_S, until

HOSTILE = (
    '<img src=x onerror="window.hacked=1"><script>window.hacked=1</script><svg onload="window.hacked=1">'
    '</pre><a href="javascript:window.hacked=1">[x](y)</a><style>*{display:none}</style>&lt;${1}'
)
expect.set_options(timeout=PATIENCE_S * 1000)


@pytest.fixture
async def page():
    """Any script error or breach of the page's policy fails the test."""
    if not (chromium := shutil.which("chromium")):
        missing("There is no chromium on PATH.")
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=chromium)
        page, errors = await browser.new_page(viewport={"width": 1400, "height": 900}), []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda line: "Security Policy" in line.text and errors.append(line.text))
        yield page
        await browser.close()
    assert not errors


async def sign_in(page, token):
    await page.get_by_label("Token").fill(token)
    await page.keyboard.press("Enter")


async def visit(page, scene, place=""):
    await page.goto(f"{scene.cluster.workers[0]}/{place}")
    await sign_in(page, Rollbook.from_dir(scene.cluster.dir).read_token)


def test_every_worker_serves_it_and_only_the_token_opens_its_data(scene):
    call = (agent := scene.agent()).turn()
    data = [
        "page/status.json",
        "page/checkpoints.json",
        f"v1/calls/{call}",
        f"v1/rollouts/{agent.rollout}/tree",
    ]
    for worker in scene.cluster.workers:
        assert fetch("GET", f"{worker}/").status == 200
        for path in data:
            assert fetch("GET", f"{worker}/{path}").status == 401
            assert fetch("GET", f"{worker}/{path}", None, bearer(scene.cluster.token)).status == 200


async def test_the_token_reaches_no_url_or_cookie_and_nothing_comes_from_outside(page, scene):
    worker, token = scene.cluster.workers[0], scene.cluster.token
    sent = []
    page.on("request", lambda request: sent.append(request))
    response = await page.goto(worker)
    for wrong in "wrong", "wröng ✓":
        await sign_in(page, wrong)
        await expect(page.get_by_role("alert")).to_contain_text("not this cluster's token")
        await page.reload()
    await sign_in(page, f" {token} ")
    await expect(page.locator("#verdict")).to_contain_text("All is well")
    await page.reload()
    await expect(page.locator("#hosts tbody tr")).to_have_count(3)
    assert "default-src 'none'" in response.headers["content-security-policy"]
    assert all(request.url.startswith(worker) and token not in request.url for request in sent)
    assert token not in page.url + await page.content() and not await page.context.cookies()
    await page.get_by_role("button", name="Sign out").click()
    await expect(page.get_by_label("Token")).to_be_visible()
    assert await page.evaluate("() => sessionStorage.length + localStorage.length") == 0


async def test_it_follows_a_pause_a_commit_and_a_refusal(page, scene):
    await visit(page, scene)
    await expect(page.locator("#gate")).to_contain_text("Open")
    stays, leaves, slow, edits = scene.agents(4)
    edits.turn()
    edits.messages[0] = {"role": "user", "content": "Another task."}
    edits.turn()
    slow.generating()
    checkpoint, refused = scene.checkpoint(), scene.checkpoint()
    _, leaving = checkpoint.hold(stays, leaves)
    await expect(page.locator("#gate")).to_contain_text("Refused in")
    await expect(page.locator("#open-calls")).to_contain_text("2 held")
    leaving.close()
    leaves.wait_for_fates("abandoned")
    delivered = checkpoint.commit().ok()["counts"]["delivered"]
    refused.prepare(pause_limit_s=0.5)
    refused.wait_until_refused()

    rows = page.locator("#checkpoints tbody tr")
    await expect(rows.first).to_contain_text(f"{refused.name}refusedpause_limit")
    cells = await rows.nth(1).locator("td").all_inner_texts()
    assert cells.pop(3) == "\N{EN DASH}"  # It has no archive.
    assert cells[:2] + cells[6:] == [checkpoint.name, "committed", f"{delivered:,}", "1", "1", "1", "0"]
    assert all(cell.endswith("s") for cell in cells[2:6])
    await page.get_by_label("Filter checkpoints").fill(checkpoint.name)
    await expect(rows).to_have_count(1)
    await page.locator("#links tr", has_text="turn_changed").get_by_role("link").click()
    await expect(page.locator("#tree")).to_contain_text("unresolved: turn changed")


async def test_a_tree_with_a_cut_and_hostile_text(page, scene):
    agent = scene.agent(stub={"text": f"{HOSTILE}\u202e{'x' * 5000}END"})
    agent.messages[0] = {"role": "user", "content": HOSTILE, "name": HOSTILE}
    root, fork = agent.turn(), agent.snapshot()
    checkpoint = scene.checkpoint().take()
    fork.messages[-1] = {"role": "user", "content": "Try another way."}
    fork.fields = {"stub": {"text": "Aside."}}  # An equal reply would make the main line's link ambiguous.
    side, *line = fork.turn(), agent.turn(), agent.turn()
    scene.cluster.post("/v1/weights", version=HOSTILE[:200]).ok()
    await visit(page, scene)
    await expect(page.locator("#run")).to_contain_text(HOSTILE[:200])
    await page.get_by_label("Rollout or call id").fill(agent.rollout)
    await page.keyboard.press("Enter")

    rows = page.locator(".tree > a, .tree > .cut")
    await expect(rows).to_contain_text([checkpoint.name, checkpoint.name, *["delivered"] * 3])
    assert [await row.get_attribute("id") for row in await rows.all()] == [root, None, side, *line]
    lanes = [await dot.get_attribute("cx") for dot in await page.locator(".tree circle").all()]
    assert lanes[0] == lanes[2] == lanes[3] != lanes[1]
    await rows.first.click()
    await page.get_by_role("button", name="more characters").click()
    await expect(page.locator("#call pre")).to_have_text(
        [HOSTILE, HOSTILE, f"{HOSTILE}\\u202e{'x' * 5000}END"]
    )
    assert await page.locator("#call :is(img, script, svg, a, style)").count() == 0
    assert await page.evaluate("() => window.hacked") is None
    with pytest.raises(Exception, match="TrustedHTML"):  # A slip in the page's own code would be stopped too.
        await page.evaluate("() => { document.body.innerHTML = '<b>'; }")
    await page.get_by_label("Rollout or call id").fill(HOSTILE)
    await page.keyboard.press("Enter")
    await expect(page.locator("#tree h2")).to_have_text(HOSTILE)


async def test_a_doubt_a_lost_host_and_a_lost_page_server(page, own_scene):
    scene, agent = own_scene, own_scene.agent()
    _, call = agent.in_doubt()
    await visit(page, scene)
    await page.locator("#doubts").get_by_role("link", name=call).click()
    await expect(page.locator("#call")).to_contain_text("Nobody knows whether its client has the reply")
    await page.go_back()
    scene.cluster.hosts[2].kill()
    await expect(page.locator("#verdict")).to_contain_text("the keeper of host h2 does not answer")
    await expect(page.get_by_role("img", name="h2/w0: missing")).to_be_visible()
    await expect(page.locator("#hosts tbody tr").first).to_contain_text("free")
    scene.cluster.hosts[0].kill()
    await expect(page.locator("#verdict")).to_contain_text("This worker does not answer")


async def test_it_shows_how_far_a_roll_has_got_and_for_whom_it_waits(page, own_scene):
    cut, held, waiting = agents = own_scene.agents(3)
    for agent in agents:
        agent.turn()
    await visit(page, own_scene)
    with Rollbook.from_dir(own_scene.cluster.dir).rolling("step-1") as roll:
        roll.release(roll.hold([cut.rollout]))
        roll.hold([held.rollout])
        await expect(page.locator("#roll")).to_contain_text("1 cut · 0 ended · 2 uncut, of which 1 held")
        await expect(page.locator("#roll .flow > span")).to_have_text(
            [f"{held.rollout}held", waiting.rollout]
        )
        await expect(page.locator("#checkpoints tbody tr")).to_contain_text("step-1rolling")
        roll.each(str)
    await expect(page.locator("#roll")).to_be_hidden()
    await expect(page.locator("#checkpoints tbody tr")).to_contain_text(
        re.compile(r"step-1committed\d+ s.rolled")
    )


async def test_it_shows_what_is_trained_on_by_what_proof_and_for_what_reward(page, scene):
    agent = scene.agent(stub={"tokens": 40, "tool_calls": 0, "vary": True})
    agent.messages[0]["content"] = HOSTILE
    agent.turn()
    agent.delivered()  # It is never used.
    agent.turn()
    assert agent.ask(stub={"status": 400}).status == 400
    last = agent.turn()
    await visit(page, scene, f"#rollout={agent.rollout}")
    rows, verdicts = page.locator(".tree > a"), page.locator(".tree > a > :nth-child(4)")
    await expect(verdicts).to_have_text(["trained: quoted", "superseded", "trained: quoted", "", "unproven"])
    agent.tell("finish", last_call=last, metadata={"reward": 0.25, "note": HOSTILE}).ok()
    await page.get_by_role("button", name="Refresh").click()
    await expect(verdicts.last).to_have_text("trained: acked")
    await expect(page.locator("#tree h2")).to_contain_text("finished reward 0.25")
    green = [await row.get_attribute("id") for row in await rows.filter(has=page.locator(".trained")).all()]
    [sample] = Rollbook.from_dir(scene.cluster.dir).samples(agent.rollout)
    assert green == sample.calls

    await rows.first.click()
    await expect(page.locator("#call")).to_contain_text(f"40 out · {scene.upstream.url}")
    await rows.nth(3).click()
    await expect(page.locator("#call p.bad")).to_contain_text("400")
    await page.get_by_role("link", name="Transcript").click()
    await expect(page.locator("#transcript article")).to_have_count(5)
    await expect(page.locator("#transcript article.trained")).to_have_count(3)
    texts = [each["content"] for each in agent.messages[:-1]]
    await expect(page.locator("#transcript article.trained pre")).to_have_text(texts)
    Rollbook.from_dir(scene.cluster.dir).fork(agent.rollout, at=last, into=[child := scene.agent().rollout])
    await page.goto(f"{scene.cluster.workers[0]}/#rollout={child}")
    await page.get_by_role("link", name=agent.rollout).click()
    await expect(page.locator(".tree [aria-current]")).to_have_id(last)
    assert await page.evaluate("() => window.hacked") is None


async def test_a_prefix_finds_rollouts_a_page_at_a_time(page, scene):
    agents, prefix = scene.agents(103), scene.agent().rollout
    for number, agent in enumerate(agents):
        agent.rollout = f"{prefix}.{number}"
        agent.ask().ok()
    scene.agent().turn()
    agents[7].tell("finish", metadata={"reward": -1.5}).ok()
    await visit(page, scene)
    await page.get_by_label("Rollout or call id").fill(prefix)
    await page.keyboard.press("Enter")
    rows = page.locator("#rollouts tbody tr")
    await expect(rows).to_have_count(100)
    await page.get_by_role("button", name="Look for more").click()
    await expect(page.locator("#rollouts")).to_contain_text("103 rollouts.")
    assert sorted(await rows.locator("a").all_inner_texts()) == sorted(each.rollout for each in agents)
    await page.get_by_role("link", name="finished").click()
    await expect(rows).to_have_count(1)
    await expect(rows).to_contain_text(f"{prefix}.7finished-1.5")


async def test_a_childs_transcript_with_numbers_that_json_lacks(page, scene):
    book, call = Rollbook.from_dir(scene.cluster.dir), (parent := scene.agent()).turn()
    book.fork(parent.rollout, at=call, into=[child := f"{parent.rollout}.a"])
    message = rb'{"role":"user","content":"a \\\"NaN","range":[NaN,-Infinity]}'
    body = b'{"model":"m","stub":{"status":400},"messages":[%b]}' % message
    assert (
        fetch("POST", f"{book.base_url(child)}/chat/completions", body, bearer(book.key(child))).status == 400
    )
    [failed] = until(lambda: [each for each in book.calls(child) if each.failure], "the failure")
    await visit(page, scene, f"#transcript={child}")
    for text in f"Forked from {parent.rollout}", r"a \"NaN", "-Infinity":
        await expect(page.locator("#transcript")).to_contain_text(text)
    await page.goto(f"{scene.cluster.workers[0]}/#call={failed.id}")
    await expect(page.locator("#call")).to_contain_text("-Infinity")


async def test_it_follows_saves_tokens_and_rewards_through_a_restore(page, upstream, tmp_path):
    archive = tmp_path / "archive"
    options = {"hosts": 1, "upstreams": [upstream.url], "options": ["--archive", archive]}
    with running_cluster(tmp_path / "run", **options) as cluster:
        scene = Scene(cluster, upstream)
        await visit(page, scene)
        await expect(page.locator("#last-checkpoint")).to_contain_text("None")
        *ended, undone, _ = agents = scene.agents(6, stub={"tokens": 50, "tool_calls": 0})
        for agent in agents:
            agent.turn()
        await expect(page.locator("#tokens")).to_contain_text("50 in a delivered reply")
        for agent, reward in zip(ended, [0, True, HOSTILE, None], strict=True):
            agent.tell("finish", metadata={"reward": reward}).ok()
        saved = scene.checkpoint().take()
        undone.tell("finish", metadata={"reward": 8}).ok()
        await expect(page.locator("#last-checkpoint")).to_contain_text(re.compile(r"\d s agosaved"))
        await expect(page.locator("#live .figure")).to_have_text("1")
        await expect(page.locator("#reward")).to_have_text("Reward3 meanof 3 recent endings")
        await expect(page.locator("#rewards")).to_contain_text(f"Highest{undone.rollout} 8")

        (data := archive / "data").rename(tmp_path / "data")
        data.touch()
        last = scene.checkpoint().take()
        states = page.locator("#checkpoints td:nth-child(4)")
        await expect(states).to_have_text(["failed", "saved"])
        await expect(page.locator("#last-checkpoint")).to_contain_text("failed The last saved is")
        archive.rename(tmp_path / "aside")
        archive.touch()
        await expect(states).to_have_text(["failed", "unknown"])
        archive.unlink()
        (tmp_path / "aside").rename(archive)
        data.unlink()
        shutil.copytree(tmp_path / "data", data, dirs_exist_ok=True)
        saved.restore().ok()
        await expect(states).to_have_text(["saved", "saved"])
        await expect(page.locator("#live .figure")).to_have_text("2")
        await expect(page.locator("#reward")).to_have_text("Reward0.5 meanof 2 recent endings")
        subprocess.run([ROLLBOOK, "archive", "prune", archive, "--drop", last.name], check=True)
        await expect(states).to_have_text(["gone", "saved"])
        await expect(page.locator("#last-checkpoint")).to_contain_text("gone The last saved is")

        async with page.expect_response("**/history.json?span_s=18000") as asked:
            await page.get_by_label("History").select_option("5 hours")
        assert (await asked.value).ok
        await expect(page.locator("#token-chart")).to_contain_text("5 hours ago")
        assert cluster.get("/page/history.json?span_s=7").error == (400, "invalid_request")
