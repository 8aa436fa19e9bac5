# Statistics of the global batch in today's models

## The problem

Qwen3 MoE and gpt-oss were refused for `BatchWiseLoadBalanceLoss`, Megatron for `global_aux_loss` and Muon, and Kimi K2 for QK-clip.

## Expert loads that the forward pass needs

| Option | Verdict |
|---|---|
| A collective over all groups inside the pass | A lost group would then break every group's pass, which is what Spareline exists to prevent. |
| The global loads of the step before | It needs no collective, but is another objective than the recipe's, with a lag that nobody has studied. |
| One group's loads, chosen by name | Chosen. It is the recipe's own objective at one group's batch size. |

Beside plain torchtitan that sums the loads over one replica, both models went through a kill and a power cut with weights within 1e-6.
With 64 tokens in each of two groups, that variant's loss differed from the global one's by up to 0.005 for Qwen3 MoE and 0.05 for gpt-oss, over 30 steps.

The warm-up's test of collectives refuses exactly such a sum. Turning that test off would hide any other. A flag around the sum would not survive `torch.compile`.
So the trainer declares the sum's shape, and the test passes over all-reduces of only that shape.

**Removing Megatron's refusal alone would have been wrong.** Each rank computes its share of `global_aux_loss`, and the gradients are then averaged, so the loss weighs 1/N with N data-parallel ranks.
Megatron sees only one group's ranks, and 48 groups would have made it 48 times as strong. The coefficient is divided by the number of groups. With one batch in both groups, the weights' changes are then plain Megatron's within 3e-6.

## A maximum

All that travels with the gradient is summed. A second collective for maxima would have to be logged, replayed and handed to returning groups.
A row for each batch costs only floats, about 190,000 for 61 layers of 64 heads in 48 groups, and all those paths already carry it. Its price is that the number of rows is fixed in the warm-up, which a resize can outgrow.

## Megatron's Muon

It needed two things. It reads how a matrix is split from attributes of the master, which Spareline's own parameter lacked, so it would have treated a fused or sharded matrix as a whole one.
And its layer-wise optimizer is a chain inside a chain. Each rank then owns whole matrices, which the state's parts could already express.
