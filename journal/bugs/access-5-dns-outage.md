# A coordinator that started during a DNS outage exited 2

## Found by

A model acting as an independent tester.

## Symptom

Its service unit did not restart it, and the message hid the error of the lookup.

## Cause

Finding no address of this machine counted as an error of the configuration.

## Fix

That case exits 1 and names the error for each address, since an interface may also get its address late. Several local addresses still exit 2.

## Test

`TestCoordinatorWithoutItsAddressMayBeRestarted`, and `commands/coordinator_dns_exit_2.py`.

## Cost

A coordinator on the wrong machine is restarted by its service unit.
