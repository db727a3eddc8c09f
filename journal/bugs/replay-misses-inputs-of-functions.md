# A replay did not notice the other inputs of functions

**Found by:** an independent model run that tested the repair after an abandonment.

**Symptom:** Old rows got other values, and no `NAME_unconverted`, if a function's body read `current_user`, a built-in setting or a renamed label, or if an added column's default read a table.
The second of two lost rewrites also saw the custom settings of the first.

**Cause:** The [test for such inputs](replay-converts-with-other-inputs.md) examined only the text of `USING`, and all steps shared their settings.

**Fix:** The replay observes the session functions that actually run. The record has the types that bodies resolve, and a changed one saves the source too. Each step starts with the initial settings.

**Cost:** A change of such a type saves the source even if it changes no value.

**Tests:** `AbandonmentRepair.SavesTheSourceIfAFunctionHasUnrecordedInputs`, and the case `SettingOfEarlierRewrite` of `LostRewrite`.
