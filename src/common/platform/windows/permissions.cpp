#include "system_call.hpp"

// sddl.h needs windows.h first.
#include <sddl.h>

namespace larkspur::platform {

// The access list names the user, not the file's owner, because an elevated process creates files
// that the administrators' group owns.
SystemResult<Permissions> Permissions::create(FileMode mode) {
  Permissions permissions;
  if ((mode & 0077) != 0) return permissions;

  HANDLE token = nullptr;
  if (OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &token) == FALSE) return get_last_error();
  const FileHandle token_owner(reinterpret_cast<intptr_t>(token));
  struct {
    TOKEN_USER header;
    char id[SECURITY_MAX_SID_SIZE];
  } user{};
  DWORD size = 0;
  wchar_t* user_id = nullptr;
  if (GetTokenInformation(token, TokenUser, &user, sizeof(user), &size) == FALSE ||
      ConvertSidToStringSidW(user.header.User.Sid, &user_id) == FALSE) {
    return get_last_error();
  }
  // Inherits nothing; allows the user full access, also to the entries of a directory.
  const std::wstring text = L"D:P(A;OICI;FA;;;" + std::wstring(user_id) + L")";
  LocalFree(user_id);
  void* descriptor = nullptr;
  if (ConvertStringSecurityDescriptorToSecurityDescriptorW(text.c_str(), SDDL_REVISION_1,
                                                           &descriptor, nullptr) == FALSE) {
    return get_last_error();
  }
  permissions.descriptor_.reset(descriptor, LocalFree);
  return permissions;
}

}  // namespace larkspur::platform
