// Included in every file of a wheel's program. Two functions that Harrow uses got a new version
// after RHEL 9, so we link to the old ones. If the wheel's tag rises above manylinux_2_34,
// `objdump -T` on the program shows which function to add.
#pragma once

// std::condition_variable::wait. GCC 12's differs only if a thread is cancelled, and none is.
__asm__(
    ".symver _ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE,"
    "_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE@GLIBCXX_3.4.11");

// glibc 2.35 only dropped an obsolete way of reporting its errors.
__asm__(".symver hypot,hypot@GLIBC_2.2.5");
