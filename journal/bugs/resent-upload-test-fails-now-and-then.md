# The test of a resent WebDAV upload failed now and then

Found by a run of CI on a busy machine: the second PUT got 201, not 204.

**Cause,** from the code. The test took a DELETE's 409 to mean that the first upload was being saved. Since a DELETE is also refused while an upload is still being read, the second PUT could come first and make the file.

**Fix.** The test waits for the refusal that says that the upload is being saved. Its assertions are unchanged.

**Test.** `test_an_upload_whose_client_gave_up_is_saved_once`.
