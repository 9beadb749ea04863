# Five of the keeper's changes did not last, or did not take effect

**Found by** an independent tester of the keeper's commands. Each lay where two features meet.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `catch-up` silently undid a change of gateway, so links' keys went on reaching the old page's host | The servers' copy of every section won, even if it had not changed | Sections are compared with the roster at which the two parted, and `catch-up` says when the gateway changes | `operations/test_rival_rosters.py::test_a_gateway_that_only_one_copy_has_changed_outlasts_catching_up` |
| A backup from before the trustees asked for an approval that `approve` refused | That looked the trustees up in the folder's own roster | The request's trustees are kept beside it | `keepers/test_approvals.py::test_a_copy_from_before_the_trustees_can_get_their_approval_for_catching_up` |
| After a succession, `rekey` lent no room | Every first rekey passed for letting a shut-out member in again | One who was inherited was never shut out, and gets the loan | `keepers/test_live.py::test_an_inherited_member_whose_device_is_stolen_is_lent_room` |
| `quota --all` passed over a member with a loan, who then fell below everyone | It compared the lent quota | It also raises the quota to which a loan returns | `operations/test_loans.py::test_a_raise_for_all_outlasts_a_loan` |
| A stolen device still opened the status page after a rekey | The secret came from the invitation's seed, which never changes | It also takes in the device key, and after a succession the member's own key | `operations/test_status_page.py::test_the_secret_changes_with_a_rekey_and_with_the_keeper` |

The page's address stays for a member who has never been rekeyed, under the first keeper, so that scrapers keep working. That keeper can derive it, and knows all that the page shows.
