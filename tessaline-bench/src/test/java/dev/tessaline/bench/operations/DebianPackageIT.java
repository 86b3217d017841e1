package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Installs the package on overlays in private namespaces, so the machine does not change. It needs root. */
@Tag("external")
class DebianPackageIT {
    private static final String SCRIPT = """
            set -eu
            package_file=$1 layers=$2 java_home=$3
            ip link set lo up
            mount -t tmpfs tmpfs "$layers"
            for directory in etc opt usr var; do
              mkdir "$layers/$directory" "$layers/$directory-work"
              mount -t overlay overlay -o "lowerdir=/$directory,upperdir=$layers/$directory,workdir=$layers/$directory-work" "/$directory"
            done
            for directory in /run /dev/shm "$java_home"; do mount -t tmpfs tmpfs "$directory"; done
            dpkg --install "$package_file"
            cd /
            run() { setpriv --reuid=tessaline --regid=tessaline --clear-groups env -i PATH=/usr/bin:/bin "$@"; }
            install -d -o tessaline -m 700 /var/lib/tessaline /run/tessaline
            run $(sed -n 's/^ExecStart=//p' /lib/systemd/system/tessaline.service) --memory 256m &
            for index in 2 3; do
              run tessaline start --name "node-$index" --rack "rack-$index" --port "738$index" --memory 256m \\
                --seeds 127.0.0.1:7379 --data-dir "/dev/shm/node-$index" &
            done
            until run tessaline init --expect 3; do sleep 1; done
            run tessaline set vehicle:1 parked
            echo "value: $(run tessaline get vehicle:1 --host 127.0.0.1:7382)"
            dpkg --purge tessaline
            [ ! -e /opt/tessaline/bin/tessaline ]
            echo "kept: $(ls /var/lib/tessaline | xargs)"
            """;

    @Test
    void installsAndServesWithoutAnotherJavaAndKeepsTheDataAfterAPurge(@TempDir Path directory, @TempDir Path layers)
            throws Exception {
        String releaseName = runTessaline("--version").assertSuccess().replace(' ', '-');
        String packageFile = runProgram(
                        "../packaging/debian/build", "../tessaline-server/target/" + releaseName + ".tar.gz", directory)
                .assertSuccess();

        String output = runProgram(
                        "unshare",
                        "--mount",
                        "--net",
                        "--pid",
                        "--mount-proc",
                        "--kill-child",
                        "bash",
                        "-c",
                        SCRIPT,
                        "-",
                        packageFile,
                        layers,
                        System.getProperty("java.home"))
                .assertSuccess();

        assertThat(output).contains("value: parked").containsPattern("kept: .*records");
    }
}
