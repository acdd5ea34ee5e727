# B1324: an `xpcall` handler's error was raised again

## Found by

The model that tested the clients.

## How it showed

After a handler had raised an error, the script's next runtime error was replaced by that one.

## Cause

The Lua library keeps the value of an error until it is caught, and does not clear it when a handler fails. Reading showed that it also leaves that handler's captured variables on the stack.

## Fix

`xpcall` clears the one and closes the others.

## Test

`pytest tests/clients -k B1324`.

## Cost

Nothing.
