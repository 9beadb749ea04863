# An old page of the app acted on another folder

**Found by:** leaving a question open, giving its folder's name to a private one, and then answering. *Get the code* gave out the private
folder's cap. *Stop sharing* erased its earlier versions, and left the shared one shared. *Delete* put it in the trash.

**Cause:** An address had only the name.

**Fix:** These links carry a hash of the entry's index, from the list on, and a request whose name has another is refused. A version would
have refused a busy folder for ever. The check and the step are two lookups, so a swap in the moment between them still passes.

**Also found:** A long name is cut to fit a conflict's mark, so taking the mark off gave a name that nothing had. The page showed one side, and
settling left both files. The original is now looked for among its neighbours; if several fit, the page refuses.

**Tests:** `tests/app/test_stale_pages.py`, and `test_a_conflict_is_settled_though_the_copys_name_was_cut`.
