"""The clients and operators, which send requests and record the responses without judging them."""
