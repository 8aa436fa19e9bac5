"""The gradients of an update are made once, whatever an optimizer does to them."""

import pytest
import torch
from torch import nn

from spareline.gradients.bucketing import Bucketing
from spareline.gradients.views import Views


@pytest.mark.parametrize(
    "change",
    [
        lambda _, gradient: setattr(gradient, "data", gradient + 1),
        lambda _, gradient: gradient.t_(),
        lambda _, gradient: gradient.unsqueeze_(0),
        lambda parameter, _: setattr(parameter, "data", parameter.t().contiguous().t()),
    ],
)
def test_a_gradient_is_made_again_if_it_no_longer_fits(device, change):
    kinds = torch.float32, torch.bfloat16, torch.float32
    parameters = [nn.Parameter(torch.zeros(3, 3, dtype=kind, device=device)) for kind in kinds]
    bucketing = Bucketing(parameters)
    flat = torch.zeros(bucketing.size_bytes, dtype=torch.uint8, device=device)
    views = Views(bucketing, flat)
    first = views.as_gradients([1, 1, 1])[0]
    assert views.as_gradients([1, 1, 1])[0] is first

    change(parameters[0], first)
    bucketing.gradients(flat).copy_(torch.arange(bucketing.gradient_floats))
    *gradients, unreached = views.as_gradients([1, 0.5, 0])
    assert unreached is None
    for parameter, gradient, view in zip(parameters, gradients, views.plain, strict=False):
        assert (gradient.dtype, gradient.stride()) == (parameter.dtype, parameter.stride())
        assert gradient.equal(view.to(parameter.dtype))


def test_bfloat16_weights_that_ask_for_float32_gradients_get_them_unrounded(device):
    weight = torch.zeros(3, 3, dtype=torch.bfloat16, device=device)
    parameters = [nn.Parameter(weight), nn.Parameter(weight.t())]
    bucketing = Bucketing(parameters)
    flat = torch.zeros(bucketing.size_bytes, dtype=torch.uint8, device=device)
    bucketing.gradients(flat).fill_(1.001)
    for parameter in parameters:
        parameter.grad_dtype = torch.float32
    gradients = Views(bucketing, flat).as_gradients([1, 1])
    for parameter, gradient in zip(parameters, gradients, strict=True):
        parameter.grad = gradient
        assert gradient.equal(torch.full((3, 3), 1.001, device=device))
