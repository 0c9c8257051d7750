// Preloaded into a test's own sshd, so that it takes its PAM rules from the folder in $PAM_RULES.
#include <dlfcn.h>
#include <stdlib.h>

int pam_start(const char* service, const char* user, const void* conversation, void** handle) {
  int (*start)(const char*, const char*, const void*, const char*, void**) =
      dlsym(RTLD_DEFAULT, "pam_start_confdir");
  return start(service, user, conversation, getenv("PAM_RULES"), handle);
}
