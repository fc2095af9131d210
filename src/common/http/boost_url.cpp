// The cross builds have only Boost's headers, so this compiles the library.
#include <boost/url/src.hpp>
