# Parts of the console were not refreshed

**Found by:** an independent model run that tested the console in a browser.

**Symptom:** New alerts did not appear while all text was selected. An open move dialog kept the old primary. The statements looked current for 17 s
after the coordinator had stopped, and a reload lost the names of dead controllers.

**Cause:** Selected text keeps its value, which also froze empty text. The dialog was filled once. Each panel noticed only its own failed request.

**Fix:** Empty text is always replaced. The dialog follows the shards, and its targets keep their positions, so that the selection never changes by itself.
One unanswered request dims all panels. The names are kept with the login.

**Cost:** None.

**Tests:** `test_unavailable_shards_are_named_without_controllers`, `test_move_dialog_follows_move_of_other_client`,
`test_paused_coordinator_marks_panels_stale`.
