"""A Llama with dynamic RoPE halts the run at its first batch that is longer than its old context.

Promise: D69 and D2: a script whose state is all in the model trains as under DDP.
Trigger: no fault. transformers then assigns `inv_freq`, a buffer that is not persistent.
  Batch 10 is the first long one. In the control, the very first batch is long too.
  With `--longrope` the model is a Phi-3, which Spareline copes with.
Expected: 20 steps, as in the control, or a refusal before the first.
Got: the run halts after step 10, and asks for a change in transformers' code.
"""

import sys

from public_lab import NotSetUp, main

SOURCE = """
import transformers as T

torch.manual_seed(0)
small = dict(vocab_size=64, hidden_size=32, intermediate_size=64, num_hidden_layers=1, num_attention_heads=2, use_cache=False)
if sys.argv[1] == "dynamic":
    rope = {"rope_type": "dynamic", "factor": 4.0, "rope_theta": 1e4}
    model = T.LlamaForCausalLM(T.LlamaConfig(**small, max_position_embeddings=32, rope_parameters=rope))
else:
    rope = {"rope_type": "longrope", "short_factor": [1.0] * 8, "long_factor": [4.0] * 8, "rope_theta": 1e4}
    model = T.Phi3ForCausalLM(T.Phi3Config(
        **small, pad_token_id=0, eos_token_id=2, max_position_embeddings=128,
        original_max_position_embeddings=32, rope_parameters=rope,
    ))
run = spareline.Run(model, torch.optim.AdamW(model.parameters()))
LONG = json.loads(sys.argv[2])

def load(batch_id):  # Each batch is padded to its longest text.
    return torch.randint(1, 64, (2, 48 if batch_id.batch in LONG else 24))

def train_step(tokens):
    (loss := model(tokens, labels=tokens).loss).backward()
    if commit := run.step(loss):
        record("steps", step=commit.step)

run.train(train_step, load, steps=20)
"""


def case(lab, control):
    kind = "longrope" if "--longrope" in sys.argv else "dynamic"
    status = lab.run("--groups 2 --coordinators 1", kind, [0, 10] if control else [10])
    if status and lab.step():
        return f"exit {status} after step {lab.step()}: {[it for it in lab.output().splitlines() if it.startswith('error')][-1:]}"
    if status and "BadInputError" not in lab.output():
        raise NotSetUp(lab.tail())
    print(f"exit {status} after step {lab.step()}")


main(SOURCE, case)
