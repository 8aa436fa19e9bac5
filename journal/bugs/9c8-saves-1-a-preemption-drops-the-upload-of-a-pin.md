# A pre-emption drops the upload of a pin

Ids: 9c8-saves-1. Found by the independent test of the fix for 9c8-operator-2, which caused it.

**How it showed.** SIGTERM came during the upload of a pinned checkpoint, and SIGKILL after one upload. The store had the last step, and the pin was only on the job's machines.

**Cause.** A stop's last step replaced any upload, and pins came after it.

**Fix.** It does so only if no pin waits for the store. The steps after a pin can be trained again from it, but nothing brings a pin back.

**Tests.** `a_stop_does_not_drop_the_upload_of_a_pin` and `a_stop_uploads_nothing_but_pins_before_its_last_step`.

**Cost.** While a pin waits, the last step comes after it. At first it also came after any upload under way, which a stop now drops unless that is a pin's.

**Why no order is right.** If the time allows one upload and the disks then go, one of the two is lost. With the last step first, it is the pin, as above. Sharing the link would lose both.
