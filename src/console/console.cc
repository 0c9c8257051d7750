#include "console/console.h"

namespace weir {

void mount_console(HttpServer& server) {
  for (const auto& [name, contents] : console_files()) {
    const std::string kind =
        name.ends_with(".js") ? "javascript" : name.substr(name.rfind('.') + 1);
    HttpResponse file{
        .content_type = "text/" + kind + "; charset=utf-8",
        .body = std::string(contents),
        .headers = {
            {"Cache-Control", "no-cache"},
            {"Content-Security-Policy",
             "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'"}}};
    server.route("GET", name == "index.html" ? "/" : "/console/" + name, Role::anyone,
                 [file = std::move(file)](const HttpRequest&) { return file; });
  }
}

}  // namespace weir
