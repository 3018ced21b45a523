# Z92: eight more initializers could free a member twice

`tools/check_unwinding.py` had not been run since format 8. It found eight places where g++ 12 destroys a member twice if an exception leaves the initializer, as in [N993](N993-a-planner-was-taken-for-crashed.md).
The members were a caller's name, a snapshot's subject and a map of nodes. The files were `acceptance.cc`, `planner_service.cc`, `replanning.cc` and `waiting_room.cc` in `src/node/accept`, and `carrying.cc` and `service.cc` in `src/node/backup`.

No crash was seen. One would need an exception within the initializer, and a member that owns memory, such as a name of more than 15 bytes.

Each inner struct is now made in a variable, or declared with `= Caller()`. The tool, which is the test, then finds nothing in those files.
