//! The posters and low renditions that ffmpeg generates show what the original shows.

const FUNCTIONS: &str = r#"
    # Arguments: a color, and ffmpeg's further options. The constant bit rate calls for a low rendition.
    create_video() {
        ffmpeg -v error -y -f lavfi -i color=$1:s=1280x720:d=1:r=10,format=rgb24 "${@:2:$#-2}" -c:v libx264 -preset ultrafast \
            -b:v 1M -minrate 1M -maxrate 1M -bufsize 100k -x264-params nal-hrd=cbr "${@: -1}"
    }
    download_low_rendition() {
        local hash=$(call_api ${replica_urls[0]}/v1/clips | python3 -c "import json, sys
print(next(clip for clip in json.load(sys.stdin) if clip['clip_id'] == '$1')['low_rendition']['encoding_hash'])")
        call_api -o low.mp4 ${origin_urls[0]}/v1/clips/$hash
    }
    download_poster() { wait_until "curl -fsS -o poster.jpg $(grep -om1 'http://[^"]*' phone.events)/posters/$1"; }
    # Arguments: a file, and the red, green and blue levels of its first frame. ffmpeg applies a stated color matrix.
    has_color() {
        local levels=($(ffmpeg -v error -i $1 -frames:v 1 -vf format=rgb24,scale=1:1 -f rawvideo - | od -An -tu1))
        echo "$1 has ${levels[@]}"
        (( (levels[0] - $2) ** 2 + (levels[1] - $3) ** 2 + (levels[2] - $4) ** 2 < 100 ))
    }
    install_ffmpeg_hook() {
        mkdir hooks
        printf '#!/bin/bash\nif [[ $* == *libx264* ]]; then %s; fi\nexec %s "$@"\n' "$1" $(which ffmpeg) > hooks/ffmpeg
        chmod +x hooks/ffmpeg
    }
    start_cluster
"#;

async fn run_video_script(script: &str) {
    super::run_cluster_script(&format!("{FUNCTIONS}\n{script}")).await;
}

#[tokio::test]
async fn low_rendition_shows_the_published_video_although_its_file_is_overwritten() {
    let script = r#"
        for color in red blue; do create_video $color -pix_fmt yuv420p -colorspace bt470bg $color.ts; done
        install_ffmpeg_hook 'cat blue.ts > replay.ts'
        cp red.ts replay.ts
        PATH=$PWD/hooks:$PATH xorcast clip publish replay.ts
        cmp replay.ts blue.ts
        download_low_rendition replay
        has_color low.mp4 255 0 0
    "#;
    run_video_script(script).await;
}

#[tokio::test]
async fn generated_files_have_the_default_tracks_and_their_colors() {
    let script = r#"
        start_phone --no-radio
        create_video red -f lavfi -i color=0x28a028:s=1280x720:d=1:r=10,format=rgb24 -f lavfi -i anullsrc=d=1 -f lavfi -i sine=d=1 \
            -map 0 -map 1 -map 2 -map 3 -disposition:0 0 -disposition:1 default -disposition:2 0 -disposition:3 default \
            -vf scale=out_color_matrix=bt709 -pix_fmt yuv420p -colorspace bt709 tracks.mkv
        create_video 0x28a028 -vf scale=out_color_matrix=bt709,setparams=colorspace=unknown -pix_fmt yuv420p untagged.mp4
        create_video 0x28a028 -vf zscale=pin=bt709:tin=iec61966-2-1:p=bt2020:t=smpte2084:m=bt2020nc:r=tv:npl=203,format=yuv420p10le \
            -colorspace bt2020nc -color_primaries bt2020 -color_trc smpte2084 hdr.mp4
        xorcast clip publish tracks.mkv untagged.mp4 hdr.mp4
        for clip_id in hdr untagged tracks; do download_poster $clip_id; has_color poster.jpg 40 160 40; done
        for clip_id in untagged tracks; do download_low_rendition $clip_id; has_color low.mp4 40 160 40; done
        ffmpeg -i low.mp4 -af volumedetect -f null - 2>&1 | grep -E 'mean_volume: -2[0-9]\.'
    "#;
    run_video_script(script).await;
}

#[tokio::test]
async fn ffmpeg_has_a_memory_limit_and_only_its_absence_is_silent() {
    let script = r#"
        create_video red -pix_fmt yuv420p red.mp4
        install_ffmpeg_hook 'until [[ $(ulimit -d) == 4194304 && $(< /proc/self/oom_score_adj) == 1000 ]]; do sleep 0.1; done; kill -KILL $$'
        PATH=$PWD/hooks:$PATH xorcast clip publish red.mp4 2>&1 | grep 'cannot generate a low rendition.*SIGKILL'
        TMPDIR=/missing xorcast clip publish red.mp4 --id b 2>&1 | grep 'cannot generate a poster.*/missing'
        PATH=/missing $(which xorcast) clip publish red.mp4 --id c 2> warnings.txt
        cmp warnings.txt /dev/null
    "#;
    run_video_script(script).await;
}

#[tokio::test]
async fn generated_poster_follows_its_video_and_a_chosen_one_stays() {
    let script = r#"
        wait_for_color() { wait_until "download_poster replay; has_color poster.jpg $*"; }
        start_phone --no-radio
        for color in red blue; do create_video $color -pix_fmt yuv420p -colorspace bt470bg $color.mp4; done
        xorcast clip publish red.mp4 --id replay
        wait_for_color 255 0 0
        wait_until 'xorcast clip list --json | grep has_generated_poster'
        xorcast clip replace replay blue.mp4
        wait_for_color 0 0 255
        xorcast clip replace replay blue.mp4 --no-generate --json | grep '"poster_bytes": [0-9]'
        xorcast clip replace replay red.mp4 --no-generate --json | grep -m1 poster_bytes | grep null
        xorcast clip replace replay blue.mp4 --no-generate
        xorcast clip update replay --poster poster.jpg
        xorcast clip replace replay red.mp4 --title Recut
        wait_until "curl -fsS $(grep -om1 'http://[^"]*' phone.events)/catalog | grep Recut"
        download_poster replay
        has_color poster.jpg 0 0 255
    "#;
    run_video_script(script).await;
}

#[tokio::test]
async fn killed_publication_leaves_no_copy() {
    let script = r#"
        mkdir tmp
        create_video red -pix_fmt yuv420p red.mp4
        install_ffmpeg_hook 'kill -KILL $PPID'
        if TMPDIR=$PWD/tmp PATH=$PWD/hooks:$PATH xorcast clip publish - --id replay < red.mp4; then false; fi
        xorcast clip list | grep replay
        [[ -z $(find tmp -type f) ]]
    "#;
    run_video_script(script).await;
}

/// See journal/bugs/regressions-of-publishing-fixes.md. A JPEG comment gives each other poster 39,000 bytes.
#[tokio::test]
async fn recut_gets_the_space_of_its_earlier_poster() {
    let script = r#"
        create_video red -pix_fmt yuv420p save.mp4
        xorcast clip publish save.mp4
        get_poster_bytes() {
            call_api ${replica_urls[0]}/v1/clips | jq -e '.[] | select(.clip_id == "save").poster_bytes'
        }
        ffmpeg -v error -f lavfi -i color=s=16x16 -frames:v 1 frame.jpg
        mkdir others posters
        python3 -c "
image, free_bytes = open('frame.jpg', 'rb').read(), 40_000_000 - $(get_poster_bytes) - 200
for index, offset in enumerate(range(0, free_bytes, 39_000)):
    length = min(39_000, free_bytes - offset) - len(image) - 2
    open(f'others/{index}.bin', 'wb').write(bytes([255, 0]))
    comment = bytes([255, 254]) + length.to_bytes(2, 'big') + bytes(length - 2)
    open(f'posters/{index}.jpg', 'wb').write(image[:2] + comment + image[2:])"
        xorcast clip publish others --poster posters
        create_video blue -pix_fmt yuv420p save.mp4
        xorcast clip publish save.mp4
        get_poster_bytes
    "#;
    run_video_script(script).await;
}
