# Bug 3822: a tensor can't be fetched inside `torch.vmap`

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, a function that fetches a plain tensor is given to `torch.vmap` or `torch.func.grad`. The fetch raises PyTorch's `RuntimeError` about `requires_grad_()`, which the program never called. It passes in a plain loop.

**Promise.** A tensor is fetched as a tensor, and an error that no fault explains breaks the promises.

**Cause.** `to_torch` in `python/moorings/_foreign.py` always ends with `requires_grad_`, even to set False. PyTorch forbids that call inside its transforms. It has been so since a9198935.

**Fix.** It sets the attribute, which they allow, and only where that was true.

**Test.** `test_a_tensor_can_be_fetched_inside_vmap` in `tests/values/test_libraries.py`.
