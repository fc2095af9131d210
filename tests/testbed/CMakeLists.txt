# The test bed's tools. They are built without sanitizers: the shaper must keep up with the
# traffic, and the library is preloaded into programs that have no sanitizer runtime.
add_compile_options(-fno-sanitize=all)
add_link_options(-fno-sanitize=all)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/testbed)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/testbed)

file(MAKE_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
file(CREATE_LINK /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/faketime/libfaketimeMT.so.1
                 ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libfaketime.so SYMBOLIC)

add_executable(testbed-shaper shaper/forwarder.cpp shaper/frame.cpp shaper/link.cpp shaper/main.cpp)
target_link_libraries(testbed-shaper PRIVATE nlohmann_json::nlohmann_json Threads::Threads)

add_library(testbed-undo-log OBJECT disk_faults/undo_log.cpp)
set_target_properties(testbed-undo-log PROPERTIES POSITION_INDEPENDENT_CODE ON)

add_executable(testbed-power-loss disk_faults/power_loss.cpp)
target_link_libraries(testbed-power-loss PRIVATE testbed-undo-log)

add_library(testbed-disk-faults MODULE disk_faults/faulty_disk.cpp disk_faults/hooks.cpp)
target_link_libraries(testbed-disk-faults PRIVATE testbed-undo-log ${CMAKE_DL_LIBS})
set_target_properties(testbed-disk-faults PROPERTIES CXX_VISIBILITY_PRESET default)
foreach(name read write writev fsync fdatasync)
  target_link_options(testbed-disk-faults PRIVATE LINKER:--defsym=${name}=hook_${name})
endforeach()
foreach(name pread preadv pwrite pwritev ftruncate fallocate posix_fallocate statvfs fstatvfs)
  target_link_options(testbed-disk-faults PRIVATE
    LINKER:--defsym=${name}=hook_${name} LINKER:--defsym=${name}64=hook_${name})
endforeach()

add_library(testbed-dilation MODULE dilation_hooks/hooks.cpp)
target_link_libraries(testbed-dilation PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(testbed-dilation PROPERTIES CXX_VISIBILITY_PRESET default)
foreach(name clock_gettime gettimeofday time clock_nanosleep nanosleep sem_clockwait
             pthread_cond_clockwait pthread_cond_timedwait poll epoll_wait timerfd_settime
             setsockopt getsockopt)
  target_link_options(testbed-dilation PRIVATE LINKER:--defsym=${name}=hook_${name})
endforeach()

add_custom_target(testbed-tools
  DEPENDS testbed-shaper testbed-power-loss testbed-disk-faults testbed-dilation)
