// Included in every file of a wheel's program. Of all that Harrow uses, only
// std::condition_variable::wait got a new version in GCC 12's runtime, and that differs from the
// old one only when a thread is cancelled, which Harrow never does. So we link to the old one.
#pragma once

__asm__(
    ".symver _ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE,"
    "_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE@GLIBCXX_3.4.11");
