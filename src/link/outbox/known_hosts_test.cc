#include "link/outbox/known_hosts.h"

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

namespace weir {
namespace {

const std::string kRsa = "diode ssh-rsa AAAAB3NzaC1yc2EAAAADAQAB\n";
const std::string kEd25519 = "diode ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIA\n";

std::string plain(const std::string& text) { return plain_known_hosts(text, "diode", "2222"); }

TEST(KnownHosts, EachWayOfSavingAFileGivesTheSameKeys) {
  const std::string scanned = "# diode:22 SSH-2.0-OpenSSH_9.2\n" + kRsa + "\n" + kEd25519;
  const std::string windows = absl::StrReplaceAll(scanned, {{"\n", "\r\n"}});
  std::string utf_16 = "\xff\xfe";
  for (const char c : windows) utf_16 += {c, '\0'};
  for (const std::string& text :
       {scanned, windows, utf_16, "\xef\xbb\xbf" + windows, scanned.substr(0, scanned.size() - 1),
        absl::StrReplaceAll(scanned, {{" ", "\t"}}), "The diode's keys\nnew:\n" + scanned,
        absl::StrReplaceAll(scanned, {{" ", "  "}, {"\n", " was ssh-rsa \n "}})}) {
    EXPECT_EQ(plain(text), kEd25519 + kRsa) << text;
  }
}

TEST(KnownHosts, OfHashedNamesOnlyTheServersAreKept) {
  const std::string key = " ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIA\n";
  const std::string other = "|1|YPWJYlSMFDGagi0yRvdsac3LrUs=|+Ieg6n/2iJIMy2PTyegjMZ+nQNc=" + key;
  const std::string alone = "|1|vc24KalhJc1wuMsfLLaWzszjQNA=|jWh3Ax1kT139nSUt8D5RKISsYXg=" + key;
  const std::string with_port =
      "|1|DmUKWkVVdEw2xlPMVL/R844c9zg=|opulQMcRoUM/IEy0u7Ok7cCgPkM=" + key;
  EXPECT_EQ(plain(other), "");
  for (const std::string& line : {alone, with_port}) {
    EXPECT_EQ(plain(other + line), "diode" + key);
    EXPECT_EQ(plain_known_hosts(line, "DIODE", "2222"), "DIODE" + key);
  }
}

TEST(KnownHosts, NamesAreMatchedAsOpenSshDoes) {
  const std::string key = kEd25519.substr(kEd25519.find(' '));
  for (const char* names : {"*", "d?ode", "[di*]:2222", "[diode]:*", "x,DIODE", "!x,*"}) {
    EXPECT_EQ(plain(names + key), kEd25519) << names;
  }
  for (const char* names : {"diode2", "[diode]:22", "[d]iode", "*,!*diode*", "!x", "d?de"}) {
    EXPECT_EQ(plain(names + key), "") << names;
  }
  EXPECT_EQ(plain_known_hosts("[diode]:*" + key, "diode", "22"), "");
}

TEST(KnownHosts, TheMostExactNameCounts) {
  const std::string key = kEd25519.substr(kEd25519.find(' '));
  const std::string other = " ecdsa-sha2-nistp256 AAAAE2VjZHNhLXNoYTItbmlzdHAyNTYA\n";
  EXPECT_EQ(plain("d*" + other + "diode" + key), kEd25519 + "diode" + other);
  EXPECT_EQ(plain("d*" + other + "[diode]:2222" + key), kEd25519);
  EXPECT_EQ(plain("diode" + other + "[diode]:2222" + key), kEd25519);
  EXPECT_EQ(plain("diode,*.x" + key + "diode" + other), kEd25519 + "diode" + other);
}

TEST(KnownHosts, ALineWithNoKeyOfItsKindHidesNoOther) {
  EXPECT_EQ(plain("[diode]:2222 ssh-ed25519 AAAAbroken\n" + kEd25519), kEd25519);
}

TEST(KnownHosts, AKeyThatIsMarkedAsRevokedIsLeftOut) {
  EXPECT_EQ(plain(kRsa + kEd25519 + "@revoked " + kEd25519), kRsa);
}

}  // namespace
}  // namespace weir
