"""Memory budgets, large statements and fairness between sessions."""
