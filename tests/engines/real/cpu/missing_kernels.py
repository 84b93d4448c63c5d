"""What vLLM 0.36 needs and the CPU kernels of 0.32 lack: the model runner's bookkeeping, in plain PyTorch.

Speculative decoding is left out.
"""

import torch


def gather_block_table_cpu(table, out, rows, used, padded):
    out[:padded] = 0
    for at, row in enumerate(rows.tolist()):
        out[at, : int(used[row])] = table[row, : int(used[row])]


def compute_slot_mapping_cpu(table, slots, rows, starts, positions, size, enabled, pad):
    slots.fill_(pad)
    for at, row in enumerate(rows.tolist() if enabled else ()):
        a, b = int(starts[at]), int(starts[at + 1])
        slots[a:b] = table[row, positions[a:b] // size].long() * size + positions[a:b] % size


def prepare_prefill_inputs_cpu(inputs, following, rows, starts, tokens, prefill, computed):
    for at, row in enumerate(rows.tolist()):
        a, b, done = int(starts[at]), int(starts[at + 1]), int(computed[row])
        if done < prefill[row]:
            inputs[a:b] = tokens[row, done : done + b - a]
            if done + b - a < prefill[row]:
                following[..., row] = tokens[row, done + b - a]


def prepare_pos_seq_lens_cpu(rows, starts, computed, positions, lengths):
    lengths.zero_()
    for at, row in enumerate(rows.tolist()):
        a, b, done = int(starts[at]), int(starts[at + 1]), int(computed[row])
        positions[a:b], lengths[at] = torch.arange(done, done + b - a), done + b - a


def combine_sampled_and_draft_tokens_cpu(inputs, rows, last, starts, lengths, prefill, *_):
    ends = starts[1 : len(rows) + 1].long() - 1
    for at, row in enumerate(rows.tolist()):
        if lengths[at] > prefill[row]:
            inputs[ends[at]] = int(last[row])
    return ends


def post_update_cpu(rows, computed, last, counts, sampled, num_sampled, num_rejected, starts, tokens, total):
    for at, row in enumerate(rows.tolist()):
        if row < 0:
            continue
        for token in sampled[at, : int(num_sampled[at])].tolist():
            last[row], tokens[row, int(total[row])] = token, token
            total[row] += 1
            if counts is not None:
                counts[row, token] += 1
        computed[row] += (0 if starts is None else int(starts[at + 1] - starts[at])) - int(num_rejected[at])


def gumbel_sample_cpu(logits, rows, temperature, seeds, positions, apply_temperature, *_):
    chosen = []
    for at, row in enumerate(rows.tolist()):
        scores, heat = logits[at].double(), float(temperature[row])
        if heat:
            source = torch.Generator().manual_seed(hash((int(seeds[row]), int(positions[at]))) % 2**63)
            noise = torch.empty_like(scores).exponential_(generator=source).log()
            scores = scores / (heat if apply_temperature else 1) - noise
        chosen.append(int(scores.argmax()))
    return torch.tensor(chosen, dtype=torch.int64)


def apply_logit_bias_cpu(
    logits, rows, positions, n_allowed, allowed, n_bias, biased, bias, least, n_stops, _, stops, __
):
    for at, row in enumerate(rows.tolist()):
        if count := int(n_allowed[row]):
            ids = allowed[row, :count].long()
            kept = logits[at, ids].clone()
            logits[at] = float("-inf")
            logits[at, ids] = kept
        if count := int(n_bias[row]):
            logits[at, biased[row, :count].long()] += bias[row, :count]
        if (count := int(n_stops[row])) and positions[at] + 1 < least[row]:
            logits[at, stops[row, :count].long()] = float("-inf")


def get_prompt_logprobs_token_ids_cpu(count, starts, rows, computed, tokens):
    following = torch.zeros(count, dtype=torch.int64)
    for at, row in enumerate(rows.tolist()):
        a, b, done = int(starts[at]), int(starts[at + 1]), int(computed[row])
        following[a:b] = tokens[row, done + 1 : done + 1 + b - a]
    return following


def cpu_topk_topp_exact(logits, k, p):
    from vllm.v1.sample.ops.topk_topp_sampler import apply_top_k_top_p_pytorch

    logits.copy_(apply_top_k_top_p_pytorch(logits, k, p, allow_cpu_sync=True))
