# The console lost the reason of a late error

- **Found by:** An independent test of the console. 0.2.0 has it too.
- **Showed as:** A statement that failed after the first MiB of its answer showed only that the answer was cut off.
- **Cause:** JSON has no place for an error once its status has been sent, so the node cuts the connection. That keeps any program from taking the rows for all.
- **Fix:** The console asks for `format=console`, which ends the JSON with the error. Other clients get what they did.
- **Not chosen:** Writing the error and then cutting the connection would need no format, but a browser drops what it has not yet handed to the page.
- **Test:** The last statement of the test of large answers in `tests/test_console.py`, which looked for "cut off" and now looks for the reason.
